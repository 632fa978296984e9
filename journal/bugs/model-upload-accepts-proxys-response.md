# A model's upload took a proxy's JSON for a server's answer

- **Found by:** a review of the [fix for revocations](revocation-accepts-proxys-response.md).
- **Symptom:** After a proxy's own status 200, `model replace` and `models add` used its document as the result, and failed with `KeyError` if it lacked their keys.
- **Cause:** The upload streams its body, so it bypassed the check of `Layerfair-Saved`.
- **Fix:** It shares `Transport.confirm_change` with the other administrative changes.
- **Test:** `test_model_upload_that_only_a_proxy_confirms_fails`.
