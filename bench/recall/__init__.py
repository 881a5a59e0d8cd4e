"""Recall on data that is hard for a vector index."""
