"""Members that train without a pause, and the check of their receipts."""

from support.cluster import wait_until
from support.members import EVALUATION, perturb_weights

from layerfair import Client
from layerfair.client import Transport


def train_until(kit, is_done):
    """Return the member's receipts, once they are final."""
    update_ids, version = [], -1
    with Client(kit) as client:
        while not is_done.is_set():
            model = client.fetch_model()
            assert model.version >= version
            version = model.version
            receipt = client.submit_update(model, perturb_weights(model), EVALUATION)
            update_ids.append(receipt.update_id)
            model = client.fetch_model(after_version=receipt.round_number - 1, timeout=120)
            client.submit_evaluation(model, EVALUATION)
        wait_until(lambda: client.get_report(receipt.round_number))
        return [client.get_receipt(update_id) for update_id in update_ids]


def wait_for_rounds(kit, round_count):
    with Transport(kit) as admin:
        version = admin.get_status()["committed_version"] + round_count
        wait_until(lambda: admin.get_status()["committed_version"] >= version)


def check_receipts(admin_kit, receipts):
    """Each update is in the report of exactly the round that its receipt names."""
    assert {receipt.state for receipt in receipts} == {"committed"}
    with Client(admin_kit) as client:
        listed = [
            (update["update_id"], number)
            for number in range(1, max(receipt.round_number for receipt in receipts) + 1)
            for update in client.get_report(number)["updates"]
        ]
    assert sorted(listed) == sorted((entry.update_id, entry.round_number) for entry in receipts)
