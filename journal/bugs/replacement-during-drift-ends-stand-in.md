# A replacement with trained weights, during a drift, made the release forget an absent group (partly open)

- **Found by:** an independent tester, with 8 attending and 4 absent members on a real server.
- **Symptom:** The attending members' fraud changed, and the operator replaced the model by its own weights. The absent group's AUC on the release fell from 96.5 to 70.4, against 96.3 without the replacement.
  The status said `model_retrained`. With the drift three rounds after the replacement, it fell to 76.7.
- **Cause:** A replacement deleted the targets. New ones came from its first release, which had already forgotten the group, or not at all, since a recovery from drift [halves the losses](replacement-hides-unprotected-members.md) too.
- **Fix:** The worker runs the replacement's first version on each member's rows. If the concordance of those outputs with the old targets, without their means, is above 0.75, they become the targets,
  and the losses no longer matter for that member. Otherwise the earlier rules apply. The old targets are never trained on. The limit is that of a diverged member, and was not tuned.
  The tester's case ends at 92.0. Its rounds are shorter than the worker's start; with a wait for the worker in each round, it ends at 95.7.
  With that wait, a drift that starts three rounds after the replacement ends at 95.7 too, and one that starts four rounds before it at 91.7.
- **Tried:** Keeping the old targets if the worker's first result correlates with them. That depended on the worker's delay, and the tester's case ended at 74.2. It also undid a replacement by an earlier export,
  which was meant to discard a release with wrong labels: the absent members' accuracy fell from 85.9% to 58.4%. It now stays at 86.5% or more, as before.
- **Cost:** The worker computes every member's targets once more. Its role may download retained versions. A worker of 0.5.0 sends no result while old targets await the comparison.
- **Still open:** The inference from the losses stays for other members, because nothing else shows that a replacement is untrained. A group that left two rounds before the replacement had no targets yet, and fell to 70.7.
- **Tests:** `test_trained_replacement_is_preserved_while_losses_fall`, and an expected failure for the open case, in `tests/stand_ins/test_stand_in_lifetime.py`.
  Two earlier tests there replaced the model by nearly the same weights, and required that the targets go. One replacement now has the classes in the other order, and one a tenth of the spread.
