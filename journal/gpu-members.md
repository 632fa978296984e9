# Members on a GPU

The manual said that GPU members join unchanged, and no code had run on one. These cases then ran once, on an NVIDIA H200 with
PyTorch 2.11.0 and CUDA 13.0, after the recorder's snapshots had been removed. All passed.

| Cases | Check |
|---|---|
| SGD with momentum; AdamW, also fused and with a tensor as its rate; three of those under `GradScaler` and float16 | The update has cosine over 0.9999 with the sum of the applied gradients, and training is bit-identical without the recorder. |
| Noise, and a permutation, written through `.data` | The weight change is sent. |
| A CUDA graph, captured before the first round or in it | Training is bit-identical and other tensors stay intact. The weight change is sent, since a replay calls no hook. |
| 25 rounds through a real server: plain, `DataParallel`, `torch.compile`, and its `reduce-overhead` mode | The release's accuracy is over 0.9 (0.963 to 0.982). |
| `pytest tests/torch/test_torch_recorder_writes.py -k accelerators` | The checksum detects permutations, and equals the CPU's. |

Only the last row is in the test suite, which uses a GPU if it finds one. Several GPUs, Opacus on a GPU, and other accelerators
were not run.
