"""A check of every promise, with Spark as the writer and as the source of the truth.

`recorder` runs real processes under faults, and writes down what happened. `checker` holds that
record against the list in `checker/promises.py`, and `plants` proves that it notices errors.
It shares no judging code with the other checkers.
"""
