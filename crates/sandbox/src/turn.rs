//! Sharing one job among several processes.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};

/// Of things that are numbered from 0, every `of`th, starting at `number`. It is written `3/8`.
#[derive(Clone, Copy, Debug)]
pub struct EveryNth {
    pub number: u64,
    pub of: u64,
}

impl EveryNth {
    pub const ALONE: Self = Self { number: 0, of: 1 };

    pub fn takes(self, thing: u64) -> bool {
        thing % self.of == self.number
    }
}

impl FromStr for EveryNth {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (number, of) = text.split_once('/').context("expected two numbers, as in 3/8")?;
        let turn = Self { number: number.parse()?, of: of.parse()? };
        ensure!(turn.number < turn.of, "the first number counts from 0, to below the second");
        Ok(turn)
    }
}
