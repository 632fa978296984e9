"""The passes over the rows that turn each layer's solution into a verified, quantized direction.

A pass computes weighted sums of the rows, and their exact products with every row. A layer with an
exact Gram matrix usually needs one pass, and a layer with a sketched one needs two to four.
"""
