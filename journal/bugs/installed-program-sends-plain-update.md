# A program that was installed as a package sent a plain update before it started Opacus

- **Found by:** a review of the [earlier fix](private-loop-sends-plain-update.md), which listed it as a limit.
- **Symptom:** After `pip install .`, an import of Opacus inside the training function was not predicted.
- **Cause:** The search for imports skipped all installed packages.
- **Fix:** It reads every loaded module and the adjacent modules that those import, except the standard library and a few large libraries.
- **Cost:** Seconds at a start that finds a plain unsent update, if Opacus is installed but not imported.
- **Remaining:** A module whose name is computed, and an installed package that is itself first imported in the training, are not read.
  `test_opacus_is_predicted_behind_a_computed_module_name` is expected to fail.
- **Test:** `test_opacus_is_predicted_in_an_installed_package`.
