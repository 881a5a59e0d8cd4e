//! How much queries may read of the index in the store, beside the copies that they are waiting for.
//!
//! A burst of cold queries asks for more bytes than the copies that would make them warm. If the store
//! cannot give both, the copies starve, and the node stays cold for as long as the load lasts. So
//! queries may read only in proportion to those copies, whatever the store can give.

/// A byte of a copy earns queries one byte. While the whole cluster starts they get only this part,
/// since few of them could be answered before all nodes have their copies.
const PART_AT_THE_START: u64 = 16;
/// The most that a node's queries have under way, and the most that they can save up.
pub const READING_BYTES: u64 = 128 << 20;

/// What one node's queries may yet read.
#[derive(Default)]
pub struct Ration {
    credit_bytes: i64,
}

impl Ration {
    /// Takes in that a copy has asked for so many `bytes`.
    pub fn earn(&mut self, bytes: u64, starts_with_all: bool) {
        let earned = if starts_with_all { bytes / PART_AT_THE_START } else { bytes };
        self.credit_bytes = (self.credit_bytes + earned as i64).min(READING_BYTES as i64);
    }

    /// Pays for a read, unless it has to wait. A large one leaves a debt.
    pub fn take(&mut self, bytes: u64) -> bool {
        let has_credit = self.credit_bytes > 0;
        self.credit_bytes -= if has_credit { bytes as i64 } else { 0 };
        has_credit
    }
}
