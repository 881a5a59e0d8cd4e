//! For each four values of a query, their sum under each of the 16 patterns of bits. A probe keeps these tables
//! in the form that its processor needs.

use std::arch::x86_64::{__m128i, __m512i};

pub struct Avx2Tables(pub Vec<OfWord>);

/// The tables of 64 values.
pub struct OfWord {
    /// Each is lifted, so that none of its sums is negative.
    pub tables: [__m128i; 16],
    pub lift: i16,
}

pub struct Avx512Tables {
    /// By 32-bit word of a code: the tables of its bytes' low halves, and of their high halves.
    pub words: Vec<[__m512i; 2]>,
    /// What was added to them so that none is negative, as running sums by pair of words.
    pub lifts: Vec<i32>,
}
