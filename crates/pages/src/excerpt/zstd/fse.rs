//! Finite state entropy, which codes Zstandard's sequences and Huffman weights (RFC 8878, 4.1).

use crate::format::bits::bits_at;

/// The number of bits in a stream that is read backwards, without the marker that ends it.
pub fn bit_len(stream: &[u8]) -> Option<usize> {
    Some((stream.len().checked_sub(1)?) * 8 + stream.last()?.checked_ilog2()? as usize)
}

/// Reads a stream from its last bit to its first. Zeros lie before the first.
pub struct BackwardBits<'a> {
    stream: &'a [u8],
    /// Negative after a read past the first bit.
    left: isize,
}

impl<'a> BackwardBits<'a> {
    pub fn new(stream: &'a [u8]) -> Option<Self> {
        Some(Self::from_bit(stream, bit_len(stream)?))
    }

    /// Reads the bits before bit `top`.
    pub fn from_bit(stream: &'a [u8], top: usize) -> Self {
        Self { stream, left: top as isize }
    }

    /// The next `width` bits, at most 56.
    #[inline]
    pub fn peek(&self, width: u32) -> u64 {
        match usize::try_from(self.left - width as isize) {
            Ok(start) => bits_at(self.stream, start, width),
            Err(_) => {
                let real = self.left.max(0) as u32;
                bits_at(self.stream, 0, real) << (width - real)
            }
        }
    }

    #[inline]
    pub fn skip(&mut self, width: u32) {
        self.left -= width as isize;
    }

    pub fn read(&mut self, width: u8) -> usize {
        let bits = self.peek(width.into());
        self.skip(width.into());
        bits as usize
    }

    pub fn is_overrun(&self) -> bool {
        self.left < 0
    }
}

/// A state gives a symbol, and the next state is `baseline` plus `bits` bits of the stream.
#[derive(Clone, Copy, Default)]
pub struct FseState {
    pub symbol: u8,
    bits: u8,
    baseline: u16,
}

/// A decoding table.
#[derive(Clone)]
pub struct FseTable(Vec<FseState>);

impl FseTable {
    /// The table that gives `symbol` for ever.
    pub fn constant(symbol: u8) -> Self {
        Self(vec![FseState { symbol, ..FseState::default() }])
    }

    /// Splits a table's description off `input`.
    pub fn parse(input: &mut &[u8], max_accuracy: u32) -> Option<Self> {
        let accuracy = bits_at(input, 0, 4) as u32 + 5;
        let (mut position, mut left) = (4, 1i32 << accuracy);
        let mut counts: Vec<i16> = Vec::new();
        while left > 0 && counts.len() < 256 && accuracy <= max_accuracy {
            // The value is at most `left + 1`. Those too small to need the top bit leave it out.
            let width = (left + 1).ilog2() + 1;
            let short_values = (1 << width) - 2 - left;
            let mut value = bits_at(input, position, width - 1) as i32;
            position += width as usize - 1;
            if value >= short_values {
                let top = bits_at(input, position, 1) as i32;
                value += top * ((1 << (width - 1)) - short_values);
                position += 1;
            }
            counts.push(value as i16 - 1);
            left -= (value - 1).abs();
            let mut zeros = if value == 1 { 3 } else { 0 };
            while zeros == 3 {
                zeros = bits_at(input, position, 2) as usize;
                position += 2;
                counts.resize(counts.len() + zeros, 0);
            }
        }
        input.split_off(..position.div_ceil(8))?;
        (left == 0 && counts.len() <= 256).then(|| Self::new(&counts, accuracy))
    }

    /// Builds the table of `counts`, which sum to `1 << accuracy`. A count of -1 stands for less than 1.
    pub fn new(counts: &[i16], accuracy: u32) -> Self {
        let size = 1usize << accuracy;
        let mut states = vec![FseState::default(); size];
        let mut spread = size;
        for (symbol, _) in counts.iter().enumerate().filter(|(_, count)| **count < 0) {
            spread -= 1;
            states[spread].symbol = symbol as u8;
        }
        let step = size / 2 + size / 8 + 3;
        let places = (0..size).map(|turn| turn * step % size).filter(|&place| place < spread);
        let repeated =
            |(symbol, &count): (usize, &i16)| std::iter::repeat_n(symbol, count.max(0) as usize);
        for (place, symbol) in places.zip(counts.iter().enumerate().flat_map(repeated)) {
            states[place].symbol = symbol as u8;
        }
        let mut next: Vec<u16> = counts.iter().map(|count| count.unsigned_abs()).collect();
        for state in &mut states {
            let number = &mut next[usize::from(state.symbol)];
            state.bits = (accuracy - number.ilog2()) as u8;
            state.baseline = (*number << state.bits) - size as u16;
            *number += 1;
        }
        Self(states)
    }

    pub fn first(&self, bits: &mut BackwardBits) -> FseState {
        self.0[bits.read(self.0.len().ilog2() as u8)]
    }

    pub fn next(&self, state: FseState, bits: &mut BackwardBits) -> FseState {
        self.0[usize::from(state.baseline) + bits.read(state.bits)]
    }
}
