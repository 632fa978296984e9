# A clean reboot stopped the rounds while a minority was absent

- **Found by:** a model tester of scale and gray failures.
- **Symptom:** With one of three servers down, a reboot of another stopped the rounds until `--confirm-disk`, although a majority was intact.
- **Cause:** A reboot erases the proof in `/dev/shm`, and an unproven disk waited for every absent server.
- **Fix:** The running peers confirm the disk after a [clean stop](../clean-stops.md).
- **Limit:** After a crash of the machine, only `assume_disk_never_reverted` avoids the wait. That entry shows why.
- **Tests:** `tests/supervisor/test_reboots.py`.
