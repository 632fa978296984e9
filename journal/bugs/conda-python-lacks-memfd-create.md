# Servers on conda-forge's Python had no stand-ins, replacements or large rounds

- **Found by:** a model tester of installations outside the tests' setup.
- **Symptom:** `AttributeError: module 'os' has no attribute 'memfd_create'`.
- **Cause:** That Python is built against a glibc without the function.
- **Fix:** `create_memory_file` calls the C library that is installed.
- **Test:** `tests/_support/test_memory_file.py`.
