# Member adapters

## Statistics among unnamed arrays

Flower passes a list of arrays. Keras's BatchNorm statistics were recognized by their initial values,
so a warm-started model, or one with `scale=False`, took gradient steps on its variances.

| Option | Outcome |
|---|---|
| Recognize more initial values | Rejected on paper. Zeros, zeros, ones is `scale=False`, but also a bias, a PReLU slope and a gamma. |
| Average every array that may be a statistic | Rejected on paper. RMSNorm weights would silently lose the no-conflict guarantee. |
| Refuse unless the vectors parse as a bias and (scale, shift) pairs; read a Keras model's own flags | Kept. Untrained MobileNetV2 and ResNet50 are still accepted, with 104 of 104 and 106 of 106 statistics found, and so is a Transformer layer. |

One layout remains indistinguishable from a bias and a LayerNorm: a bias-free layer, BatchNorm with
neither scale nor center, then an equally long vector. Passing the Keras model handles it.

## Broken versions

Continuing after NaN training is not enough: Adam's moments and a local head stay NaN, and so does
every later update. The loop therefore skips a version whose evaluation failed. After divergence on
any other version, it restores the local tensors and clears the optimizers, which a global step hook
finds. It sends zeros in both cases, because silence could keep a round below `min_updates`.

## The best recent version

One file that expires would be replaced by whichever version is current, possibly a bad one. The
monotonic queue of a sliding-window minimum is exact, and needs one file while the loss falls.

## DistributedDataParallel

Detecting the wrapper would hang programs in which only rank 0 calls the loop, so `distributed=True`
is explicit. A pretrained ResNet-18 on two ranks with equal batches gave the same loss after three
rounds as one process: 0.99326793.

## The privacy benchmark

| Attempt, on tuning seeds | Worst 10% at epsilon 8, FedAvg and fair | Conclusion |
|---|---|---|
| `bookings`, `flights` | 0.0 and 2.4; 0.0 and 0.3 | FedAvg's worst members score zero without noise too. |
| `wages`, learning rate 0.3 | 37.9 and 58.7 | FedAvg is undertrained, so the lead is not fairness. |
| `wages`, learning rates 1 and 3 | 52.7 and 61.1; 60.3 and 62.0 | The lead shrinks as FedAvg is tuned. |
| `wages`, FedAvg alone at 3, 6, 12 and 24 | 59.5, 62.5, 64.5, 59.3 | 12 is used for both strategies. |

At that rate, on five other seeds, policy version 1 with a step limit was 2.7 and 5.9 points of mean
AUC behind FedAvg at epsilon 8 and 3. Version 2 is 1.6 and 1.0 behind, and ties on the worst 10%
(docs/privacy.md). Its own learning rate was not tuned.
