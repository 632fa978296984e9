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
- **Still open:** That case. Earlier releases stored the same schema and the same version 0 for a declared tie and for equal copies, so
  enforcing ties there would refuse every honest update of a model whose copies begin to differ, such as blocks that are unfrozen later.
- **Test:** `tests/tensors/test_tied_tensors.py`, and the expected failure `tests/upgrade/test_released_schemas.py::test_one_member_cannot_untie_weights`.
