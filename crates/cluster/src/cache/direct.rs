//! Reads that pass the page cache by, many to a system call. They take a third of the CPU time.

use std::cell::RefCell;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use io_uring::{IoUring, opcode, types};
use itertools::Itertools;

use super::extents::PAGE_BYTES;
use super::reading::{BATCH_PLACES, DiskRead, SHORT_READ_BYTES};

thread_local! {
    /// None where io_uring is forbidden, as in many containers.
    static RING: RefCell<Option<Ring>> = RefCell::new(Ring::new());
}

struct Ring {
    ring: IoUring,
    /// Where the disk puts whole pages.
    pages: Vec<u8>,
}

/// The cache file, opened for such reads.
pub(super) struct DirectFile(File);

impl DirectFile {
    /// Not every file system allows it.
    pub fn of(file: &File) -> Option<Self> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        File::options().read(true).custom_flags(libc::O_DIRECT).open(path).ok().map(Self)
    }

    /// Does as many of the short reads of `batch` as it can.
    pub fn read(&self, batch: &mut [DiskRead]) {
        let mut short =
            batch.iter_mut().filter(|read| read.room.len() <= SHORT_READ_BYTES).collect_vec();
        RING.with_borrow_mut(|ring| {
            ring.iter_mut().for_each(|ring| ring.read(&self.0, &mut short))
        });
    }
}

impl Ring {
    fn new() -> Option<Self> {
        // Since Linux 6.1, a thread can be woken once for a batch, and not for each read.
        let mut quiet = IoUring::builder();
        let quiet = quiet.setup_single_issuer().setup_defer_taskrun().build(BATCH_PLACES as u32);
        let ring = quiet.or_else(|_| IoUring::new(BATCH_PLACES as u32)).ok()?;
        ring.submit().is_ok().then(|| Self { ring, pages: Vec::new() })
    }

    fn read(&mut self, file: &File, reads: &mut [&mut DiskRead]) {
        const PAGE: usize = PAGE_BYTES as usize;
        let skipped = |read: &DiskRead| (read.place % PAGE_BYTES) as usize;
        let span = |read: &DiskRead| (skipped(read) + read.room.len()).next_multiple_of(PAGE);
        let needed = PAGE + reads.iter().map(|read| span(read)).sum::<usize>();
        self.pages.resize(needed.max(self.pages.len()), 0);
        let pages = self.pages.as_mut_ptr();
        let (mut starts, mut end, mut under_way) = (Vec::new(), pages.align_offset(PAGE), 0);
        for (read, index) in reads.iter().zip(0..) {
            let (descriptor, len) = (types::Fd(file.as_raw_fd()), span(read) as u32);
            let entry = opcode::Read::new(descriptor, pages.wrapping_add(end), len);
            let entry = entry.offset(read.place - skipped(read) as u64).build().user_data(index);
            // SAFETY: `pages` has room for all spans, and is not touched until all reads have ended.
            under_way += usize::from(unsafe { self.ring.submission().push(&entry) }.is_ok());
            starts.push(end + skipped(read));
            end += span(read);
        }
        while under_way > 0 {
            // A ring that has worked fails only for a signal, or while the kernel is short of memory.
            if self.ring.submit_and_wait(under_way).is_err() {
                std::thread::yield_now();
            }
            for ended in self.ring.completion() {
                let read = &mut reads[ended.user_data() as usize];
                read.is_done = ended.result() >= (skipped(read) + read.room.len()) as i32;
                under_way -= 1;
            }
        }
        for (read, start) in reads.iter_mut().zip(starts) {
            read.room.copy_from_slice(&self.pages[start..][..read.room.len()]);
        }
    }
}
