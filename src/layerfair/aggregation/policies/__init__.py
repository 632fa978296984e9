"""Policies that set each round's priorities, history weights, outliers and step size."""
