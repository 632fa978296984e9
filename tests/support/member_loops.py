"""A NumPy model for the framework-independent member loop."""

from support.members import EVALUATION

from layerfair.client.member import LocalModel


class ArrayModel(LocalModel):
    def __init__(self, evaluate=lambda weights: EVALUATION):
        self.evaluate = evaluate

    def load_weights(self, model):
        self.weights = model.weights
        return model

    def evaluate_weights(self):
        return self.evaluate(self.weights)

    def get_weights(self):
        return self.weights

    def add_to_weights(self, change):
        self.weights = {name: array + change for name, array in self.weights.items()}
