# A program that was installed as a package sent a plain update before it started Opacus

- **Found by:** a review of the [earlier fix](private-loop-sends-plain-update.md), which listed it as a limit.
- **Symptom:** After `pip install .`, an import of Opacus inside the training function was not predicted.
- **Cause:** The search for imports skipped all installed packages.
- **Fix:** Wherever Opacus is installed, the PyTorch and Flower loops hold an earlier run's plain update until they have trained once. The search is deleted.
  A held update of an older version is then sent before the new one, so that its upload keeps its progress.
- **Failed:** Reading every loaded module and the adjacent modules that those import. It took seconds, and missed a computed module name and a package that the training imports first.
- **Rejected:** Holding everywhere, which would cost every restarted member a training, and only protect a body that installs Opacus or adds it to `sys.path`.
  Sending the update when a run ends without a training, since that run may be private too.
- **Cost:** After an interrupted upload, a plain loop in an environment with Opacus sends its update one training later. That training is discarded if it is of the same version.
- **Tests:** `test_opacus_behind_a_computed_module_name_discards_a_plain_update`, `test_a_held_update_of_an_earlier_version_follows_the_first_training`.
