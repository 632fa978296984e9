# One member whose model lacked the tie made tied weights differ for everyone

- **Found by:** a model tester of aggregation.
- **How it showed:** One of three PyTorch members built its model without tying the head to the embedding. The two
  tensors differed by 0.02 from version 1 on, and the others reported scores of weights that they could not load.
- **Cause:** Ties only chose layers. The schema did not keep them, so admission could not compare the tensors.
- **Fix:** A new model's header lists the tensors that were declared tied and are equal. Servers and `FairAggregator`
  refuse an update that changes them differently, and name both. Ties that were only guessed from equal contents are not
  enforced, because cloned blocks also start equal. The list is in the existing `header_metadata`, so earlier schemas
  and digests are unchanged.
- **Cost:** Admission reads tied tensors once more, unless the upload aliases them. A model that an earlier release
  imported has no list, until it is replaced by a file from `save_initial_model`.
- **Models from before 0.4.0:** Those releases put declared ties and equal copies in one layer alike. Copies differ after their first training, so
  tensors of different modules that share a layer count as tied once they are equal, and differ from the oldest retained version (`tensors/assumed_ties.py`).
  Each HTTP worker compares them at its first upload, and again for each version while some are equal and unchanged. `FairAggregator.load` does the same.
  No stored schema of a deployment changes, and no round pauses. New schemas with such a layer list their ties even if there are none, and skip this.
- **First attempt:** Equality in the latest version was enough. That refused every update of equal copies that had not been trained yet, which 0.4.0 accepted.
- **Not solvable:** An untrained tie and untrained copies are the same bytes, so any rule either refuses the copies' honest updates or accepts one that separates the tie.
  This accepts it, as 0.4.0 did. The same holds for a tie that no retained version has changed.
- **Rejected:** Pausing every deployment with such a schema would stop those whose ties are intact. Rejecting the minority of each round's updates would
  let a member that is alone in a round untie the weights.
- **Test:** `tests/tensors/test_tied_tensors.py` and `tests/upgrade/test_released_schemas.py`.
