# W153: wide windows lost their order, nanoseconds rounded wrongly, and float sums varied

**Found by** model testers, at bfd5146d.

**How it showed.** With an `around` such as `1e20`, up to half of a clip's frames came before an earlier one. A `timestamp_ns` before 1970 that ends in 500 ns could get another day than in DuckDB. One snapshot's sum of 1e16, 1 and -1e16 was 0 or 1, as segments merged.

**Cause.** A row's offset in its clip was cut to 64 bits by the window's width. Rounding added half a microsecond and truncated, where DuckDB rounds a half away from zero. Doubles were rounded after each addition, in the order of words, segments and replies.

**Fix.** The offset has all 128 bits. Rounding is a step of its own, with an inverse for ranges. `FloatSum` adds doubles as whole numbers, in one bin for every 32 exponents, and rounds once when it is read. Means use it too.

**Cost.** A row of a clip takes 32 bytes on the coordinator in place of 24. Doubles are added one by one, without the kept sum of each 64 rows, so a `sum` or `avg` of doubles over many rows is slower. That was not measured. The peers' replies changed, within the unreleased protocol.

**Test.** `test_a_window_of_any_width_keeps_its_order`, `test_a_sum_of_doubles_is_exact_in_any_layout`, `half_a_microsecond_before_a_day_of_1969_is_not_yet_in_it`, and the tests in `float_sum.rs`.
