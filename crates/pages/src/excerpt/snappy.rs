//! Finds the literals and matches of a Snappy block, which stores literals as they are.

use super::body::{BodyBuilder, Coding};
use crate::format::bits::{bits_at, varint};

/// Reports to `body` what `page` holds from `start` on.
pub fn parse(page: &[u8], start: usize, body: &mut BodyBuilder) -> Option<()> {
    let mut input = page.get(start..)?;
    varint(&mut input).ok()?;
    let number =
        |input: &mut &[u8], bytes| Some(bits_at(input.split_off(..bytes)?, 0, 32) as usize);
    let mut matches_left = body.max_matches();
    while let Some(&tag) = input.split_off_first() {
        let high = usize::from(tag >> 2);
        let (distance, len) = match tag & 3 {
            0 => {
                let len = 1 + if high < 60 { high } else { number(&mut input, high - 59)? };
                body.literals(len);
                body.section(page.len() - input.len(), Coding::Raw)?;
                input.split_off(..len)?;
                continue;
            }
            1 => ((high >> 3) << 8 | number(&mut input, 1)?, 4 + (high & 7)),
            2 => (number(&mut input, 2)?, 1 + high),
            _ => (number(&mut input, 4)?, 1 + high),
        };
        matches_left = matches_left.checked_sub(1)?;
        body.repeat(distance, len)?;
    }
    Some(())
}
