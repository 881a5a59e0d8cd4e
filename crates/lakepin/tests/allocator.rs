//! The allocator, in a process of its own, so that the peak of memory is one test's.
#![cfg(target_os = "linux")]

#[path = "../src/allocator/mod.rs"]
mod allocator;

use std::hint::black_box;

const BLOCK_BYTES: usize = 64 << 10;
const MIB_A_THREAD: usize = 400;

/// Each thread lives until the next has ended, and so they have different arenas.
fn use_and_free(threads: usize) {
    let block = |_| black_box(vec![1u8; BLOCK_BYTES]);
    drop((0..(MIB_A_THREAD << 20) / BLOCK_BYTES).map(block).collect::<Vec<_>>());
    if threads > 1 {
        std::thread::spawn(move || use_and_free(threads - 1)).join().unwrap();
    }
}

#[test]
fn what_one_thread_after_another_has_freed_does_not_add_up() {
    use_and_free(8);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_mib = peak.split_whitespace().next().unwrap().parse::<usize>().unwrap() >> 10;
    assert!(peak_mib < 5 * MIB_A_THREAD / 2, "{peak_mib} MiB");
}
