# `add_noise` corrupted constant buffers for every member

- **Found by:** A tester of the members' clients.
- **Symptom:** With two noisy members of five, an embedding offset went from 55 to 56, and a member without noise raised `IndexError`.
- **Cause:** The function received every buffer, and the servers averaged its noise.
- **Fix:** A noisy member abstains from every buffer but BatchNorm's means and variances, as it does for local tensors. The choice uses names and
  dtypes only, since whether a buffer has changed depends on the rows.
- **Cost:** Another buffer that training changes is learned only from the members without `add_noise`.
- **Test:** `test_noise_reaches_no_buffer_but_batch_statistics`.
