"""A member that uses the client's platform-dependent code. Argument: the kit directory."""

import sys
from concurrent.futures import ThreadPoolExecutor

from layerfair import Client, Evaluation
from layerfair.client import load_best_version
from layerfair.client.member import LocalModel, iterate_versions


class ShrinkingModel(LocalModel):
    def load_weights(self, model):
        self.weights = model.weights
        return model

    def evaluate_weights(self):
        return Evaluation(sum((array**2).mean() for array in self.weights.values()), 0.5, 10)

    def get_weights(self):
        return {name: 0.9 * array for name, array in self.weights.items()}


if __name__ == "__main__":
    kit_directory = sys.argv[1]
    for _ in iterate_versions(
        kit_directory, ShrinkingModel(), round_count=2, keep_best_of=2, upload_dtype="int4"
    ):
        # The first loop holds the lock, so a second one trains nothing.
        assert not list(iterate_versions(kit_directory, ShrinkingModel(), once=True))

    with Client(kit_directory) as client, ThreadPoolExecutor(4) as executor:
        state_file = client.transport.state_file

        def increment_counter(_):
            with state_file.edit() as state:
                state["count"] = state.get("count", 0) + 1
            return state_file.read()["count"]

        assert max(executor.map(increment_counter, range(40))) == 40
    print(sys.platform, load_best_version(kit_directory).version)
