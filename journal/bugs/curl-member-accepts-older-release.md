# The curl member overwrote a release with an older one

- **Found by:** a model reviewer of the known bugs.
- **Symptom:** After a server returned to an earlier state, `member.sh --release` replaced release 2 with release 1.
- **Cause:** Unlike the Python client, the script kept no high-water mark.
- **Fix:** It appends each release's number and digest to a file, and refuses a lower number or another digest. A lock orders overlapping runs.
- **Cost:** `--release` needs `flock`, and a writable kit or state directory.
- **Test:** `tests/examples/test_curl_releases.py::test_the_curl_member_refuses_an_older_or_reused_release_number`
