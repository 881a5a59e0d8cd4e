# W605: windows lost an edge frame on computed times

**Found by** a model tester, in release 0.6.0.

**How it showed.** On `frame * 0.05`, and on floats after a promotion to doubles, some windows of `mine` lacked an edge frame, and `within` missed clips of exactly its length.

**Cause.** The bounds allowed for half a step of the column's type in the hit's value, and for none if that was short or whole. The other row's error, a second rounding and an earlier type were left out.

**Fix.** The distance gives way by [the error that both values can have](../edges-of-windows.md), whatever the column's type. The decimal arithmetic is gone.

**Cost.** A row that truly lies outside by less than that error is taken in. In a window of one second, that is 0.5 ns on plain doubles, 15 µs on seconds since 1970, and up to 250 µs on floats.

**Tests.** `test_w605_computed_times_keep_both_edge_frames_and_gain_none`. Those in `real_reach.rs` try eleven clocks at up to ten rates, and values just outside.
