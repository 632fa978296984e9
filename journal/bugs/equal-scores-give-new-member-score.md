# Two versions with nearly equal scores give a new member's scores (open)

- **Found by:** a developer, while fixing [zero-update-gives-recall](zero-update-gives-recall.md).
- **Symptom:** A very small step changes the digest but no score. The difference of the two anonymous reports' sums is then the `auc`
  of a member that joined between them. This also applies to recall and precision, to a revocation, and to averaged candidates.
- **Cause:** Means have no noise, and the two reports cover different members.
- **Rejected:** Omitting the statistics when the members change only moves the difference to the next report. Noise, or omitting them
  from every anonymous report, would remove figures that 0.3.0 documents.
- **Test:** `tests/releases/test_release_privacy.py::test_two_versions_with_equal_scores_do_not_give_a_new_members_score`, expected to fail.
