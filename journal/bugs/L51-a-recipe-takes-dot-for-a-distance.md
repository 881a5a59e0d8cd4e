# L51: the recipe for near-duplicates took an inner product for a distance

**Found by** a model tester, at bfd5146d.

**How it showed.** Under `dot`, it deleted 1,993 of 2,000 rows.

**Cause.** The score is the negative inner product, which lies below any small radius for half of all pairs.

**Fix.** `near_duplicates` takes only `cosine` and `l2`. This costs nothing. An alter to `dot` between the recipe's status call and its first page is not caught, and nobody has tried that race.

**Test.** `test_inner_products_are_not_taken_for_distances` in `tests/client/test_recipes.py`.
