"""Holds a record against the promises. It reads only the record's folder."""
