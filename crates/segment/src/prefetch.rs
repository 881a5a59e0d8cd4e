//! A hint to the processor's cache.

/// Starts to bring `values` into the processor's cache. Its branches depend only on their size, and not on
/// how they lie across lines.
#[inline(always)]
pub fn prefetch<T>(values: &[T]) {
    let (start, bytes) = (values.as_ptr().cast::<u8>(), size_of_val(values));
    for line in 0..bytes.div_ceil(64) {
        prefetch_line(start.wrapping_add(64 * line));
    }
    if bytes > align_of::<T>() {
        prefetch_line(start.wrapping_add(bytes - 1));
    }
}

/// The same for the line at any address.
#[inline(always)]
pub fn prefetch_line<T>(_address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing, and every x86-64 processor has it.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}
