# A kill after the update was saved lost that round's local training

- **Found by:** a model tester of the client library.
- **Symptom:** The shared tensors had two rounds of training, and the local ones one.
- **Cause:** The two files were committed one after the other.
- **Fix:** The local tensors are staged first, and the update's file commits both. A starting loop promotes the staged
  file if the update is saved, and otherwise deletes it.
- **Cost:** One more rename and directory sync per round with local tensors.
- **Test:** `tests/torch/test_torch_loop_accounting.py::test_an_interrupted_round_is_kept_or_repeated_whole`
