//! Whether the process may take its memory in huge pages.

/// Allows or forbids transparent huge pages from now on, for this process and its later children.
///
/// A search makes scattered reads, and with small pages most of them also miss the processor's
/// table of addresses. But memory then grows by 2 MB at a time, which an idle node cannot afford.
pub fn allow_huge_pages(allowed: bool) {
    #[cfg(target_os = "linux")]
    {
        let (forbidden, unused): (libc::c_ulong, libc::c_ulong) = ((!allowed).into(), 0);
        // SAFETY: this option takes only integers. A kernel that refuses it changes nothing.
        unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, forbidden, unused, unused, unused) };
    }
    let _ = allowed;
}
