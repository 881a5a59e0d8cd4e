"""Tables with very many files, large commits or awkward rows."""
