# The independent check of release 0.6.0

The tester was a model that had written none of the product. It ran unchanged binaries as separate processes, and judged their answers with a checker of its own.

## Chosen cases

`since` was asked across new, promoted and replaced columns, and compared with DuckDB. That found [W500](bugs/W500-since-takes-a-gained-field-for-a-null-list.md).
