"""A second recorder and checker of the promises, for large tables and for several machines.

It shares no judging code with `history`, `harness.oracle` or the sandbox.
"""
