# What the adapters infer, and what they require a member to declare

Several wrong answers of release 0.4.0 came from an adapter's guess. Each earlier fix had added a rule, and each left an input on which the rule
was wrong. An adapter now infers only what the input determines, and otherwise raises an error that names the declaration.

| Input | Declaration | Details |
|---|---|---|
| Equal tensors | `tied_names` | [New models](bugs/undeclared-tie-separated.md), [earlier ones](bugs/one-member-unties-weights.md) |
| Two items of a batch with the size of labels | `predict` | [Masks](bugs/invalid-labels-replaced-by-mask.md) |
| A graph that samples | `layerfair_allow_sampling` | [Traces](bugs/exported-copy-evaluated-with-dropout.md) |
| Expired local tensors | `substitute_local_tensors` | [Rollbacks](bugs/rollback-keeps-broken-local-tensors.md) |

## Logits or probabilities: the analysis stays

`torch/output_ranges.py` uses private PyTorch modules to tell logits from probabilities. Replacing it by an `output_kind` argument was considered, and
not built. Documented programs pass no such argument, and two ordinary ones return values in [0, 1]: a model that ends in a sigmoid, and an untrained
model with one logit.

| Default without the analysis | Consequence |
|---|---|
| Logits | The sigmoid model predicts class 1 for every row, silently. |
| Probabilities | The untrained model reports a wrong loss, which sets its priority. |
| Refuse | Both programs stop, the second depending on its random initial weights. |
| Run again with perturbed weights | A probability with a [trained scale](bugs/trained-scale-taken-for-logits.md) leaves [0, 1], and counts as logits again. |

`predict` already is the declaration for the cases that the analysis refuses, so a second argument would delete nothing.
