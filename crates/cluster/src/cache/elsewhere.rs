//! Other systems than Linux do not say what they have in memory, so every read is made at once.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::reading::Read;

pub(super) struct PageCache;

impl PageCache {
    pub fn of(_: &File, _: u64) -> Self {
        Self
    }

    pub fn read(&self, file: &File, place: u64, room: &mut [u8]) -> bool {
        file.read_exact_at(room, place).is_ok()
    }

    pub fn ask(_: &File, _: u64, _: usize) {}
}

pub(super) struct DirectFile;

impl DirectFile {
    pub fn of(_: &File) -> Option<Self> {
        None
    }

    pub fn read(&self, _: &mut [Read]) {}
}
