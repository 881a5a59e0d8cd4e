# B91: a snapshot that was just kept refused a decimal whose scale then grew (open)

**Found by** `test_a_kept_head_is_filtered_by_a_decimal_whose_scale_has_grown`, once, on a busy machine. Twelve further runs passed.

**How it showed.** A quarter of a second after the version with the new schema was published, a search of the tag got `bad_request`: the column was no filter column.

**Cause.** It is not known. The tag and the change of scale came within about a second, so it may be [B45](B45-a-kept-head-refuses-its-decimal.md) in a race.
