//! Which entries of a shard may hold a row that a query matches.

use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use lakepin_blocks::{Reads, Result, Weight, all};
use lakepin_nearest::Inquiry;
use lakepin_segment::filter::{KeySet, Predicate, Test};
use lakepin_segment::text::{Term, TextQuery};
use lakepin_segment::vector::Request;
use lakepin_segment::{RowSet, Set};
use serde::{Deserialize, Serialize};

use crate::entries::{Bitmap, MatchingEntries, has_bit};
use crate::labels::MOST_BLOCKS;
use crate::set_store::SetStore;
use crate::sets::{SetKind, StoredSet};
use crate::shard::Shard;
use crate::stripe::{Member, Stripe};
use crate::supplement::ShardSupplement;

/// A set that has more of the entries is common.
const COMMON_SHARE: f64 = 0.8;

/// What a ranking of cells is for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CellSearch {
    /// A matching row passes this.
    pub filter: Option<Predicate>,
    /// A matching row holds this.
    pub text: Option<TextQuery>,
    /// The vector to rank by.
    pub request: Request,
    /// Whether only the best row of each group counts.
    pub is_distinct: bool,
    /// What is wanted of the stripe.
    pub inquiry: Inquiry,
}

/// The entries of one shard that may hold a match.
pub struct Matches {
    sets: MatchingEntries,
    /// What those have in common, once it is needed. It is absent if all entries may match.
    bits: OnceLock<Option<Arc<Bitmap>>>,
    /// How many entries the shard has.
    all: u32,
    /// The share of the rows of such a cell that is likely to match.
    pub(crate) row_share: f32,
}

impl Matches {
    /// These `entries` of `shard`.
    pub fn new(shard: &Shard, entries: &RowSet, row_share: f32) -> Self {
        Self::of(shard, shard.bitmap(entries.to_words(shard.entries())).into(), row_share)
    }

    fn of(shard: &Shard, sets: MatchingEntries, row_share: f32) -> Self {
        Self { sets, bits: OnceLock::new(), all: shard.entries(), row_share }
    }

    fn bits(&self) -> Option<&Bitmap> {
        let bits = || self.sets.bitmap().filter(|bits| bits.count < self.all);
        self.bits.get_or_init(bits).as_deref()
    }

    pub(crate) fn count(&self) -> u32 {
        self.bits().map_or(self.all, |bits| bits.count)
    }

    /// The memory that is read to count them.
    pub(crate) fn work_bytes(&self) -> usize {
        self.sets.work_bytes()
    }

    /// A test for whether they hold an entry.
    #[inline]
    pub(crate) fn test(&self) -> impl Fn(u32) -> bool {
        let words = self.words();
        move |entry| words.is_none_or(|words| has_bit(words, entry))
    }

    /// Whether they hold each of a few `entries`.
    pub(crate) fn contain_each(&self, entries: &[u32]) -> Vec<bool> {
        match self.bits.get() {
            Some(_) => entries.iter().copied().map(self.test()).collect(),
            None => self.sets.contain_each(entries),
        }
    }

    /// A bit for each, unless all entries may match. Words that it lacks at its end are zero.
    pub(crate) fn words(&self) -> Option<&[u64]> {
        self.bits().map(|bits| &bits.words[..])
    }
}

/// The entries that may pass a test or hold a term, and the share of the rows of such a cell that do.
#[derive(Clone)]
struct HoldingEntries {
    entries: MatchingEntries,
    row_share: f32,
}

impl HoldingEntries {
    const ALL: Self = Self { entries: MatchingEntries::ALL, row_share: 1.0 };

    /// The entries of `bits`, which have so many such `rows`. A cell usually has `cell_rows`.
    fn new(shard: &Shard, bits: Bitmap, rows: f32, cell_rows: f32) -> Self {
        let row_share = (rows / (bits.count.max(1) as f32 * cell_rows)).min(1.0);
        let is_common = shard.is_common(bits.count);
        Self {
            entries: if is_common { MatchingEntries::ALL } else { MatchingEntries::compact(bits) },
            row_share,
        }
    }
}

impl Weight for HoldingEntries {
    fn weight(&self) -> usize {
        self.entries.weight()
    }
}

/// The shares take the tests to be unrelated. Under OR they are too low, which only makes the list longer.
impl Set for HoldingEntries {
    fn in_all(sets: Vec<Self>) -> Self {
        let row_share = sets.iter().map(|set| set.row_share).product();
        Self { entries: Set::in_all(sets.into_iter().map(|set| set.entries).collect()), row_share }
    }

    fn in_any(sets: Vec<Self>) -> Self {
        let row_share = sets.iter().map(|set| set.row_share).fold(0.0, f32::max);
        Self { entries: Set::in_any(sets.into_iter().map(|set| set.entries).collect()), row_share }
    }
}

/// The same for each shard of a level, as far as it is known without combining any sets.
///
/// A stripe has up to dozens of shards, and finding a set in memory costs more than using it. So the sets of a
/// level's shards are kept together.
#[derive(Clone)]
enum OfLevel {
    Each(Arc<EachShard>),
    All(Vec<Self>),
    Any(Vec<Self>),
}

struct EachShard(Vec<HoldingEntries>);

impl Weight for EachShard {
    fn weight(&self) -> usize {
        self.0.iter().map(|it| size_of_val(it) + it.weight()).sum()
    }
}

impl OfLevel {
    const ALL: Self = Self::All(Vec::new());

    fn of_shard(&self, place: usize) -> HoldingEntries {
        let each = |sets: &[Self]| sets.iter().map(|set| set.of_shard(place)).collect();
        match self {
            Self::Each(shards) => shards.0[place].clone(),
            Self::All(sets) => HoldingEntries::in_all(each(sets)),
            Self::Any(sets) => HoldingEntries::in_any(each(sets)),
        }
    }
}

impl Set for OfLevel {
    fn in_all(sets: Vec<Self>) -> Self {
        Self::All(sets)
    }

    fn in_any(sets: Vec<Self>) -> Self {
        Self::Any(sets)
    }
}

impl Stripe<'_> {
    /// Each member's entries that may match a `search`. Takes one wave at most.
    pub(crate) fn matches(&self, reads: &Reads, search: &CellSearch) -> Result<Vec<Matches>> {
        let level = |it: &Member| (it.shard.segments().first().copied(), it.is_asked());
        let levels = self.members.chunk_by(|a, b| level(a) == level(b));
        let cell_rows = self.tree.habits.cell_rows;
        let levels = all(levels.map(|level| matches_of_level(level, reads, search, cell_rows)))?;
        Ok(levels.into_iter().flatten().collect())
    }
}

/// The same for the members of one `level`. A cell usually has `cell_rows`.
fn matches_of_level(
    level: &[Member],
    reads: &Reads,
    search: &CellSearch,
    cell_rows: f32,
) -> Result<Vec<Matches>> {
    if !level[0].is_asked() {
        let none = |it: &Member| Matches::of(it.shard, Bitmap::default().into(), 1.0);
        return Ok(level.iter().map(none).collect());
    }
    let may_pass = |test: Test| {
        let test @ (field, ..) = match test {
            Test::Within(field, keys) => (field, keys, SetKind::Listed),
            Test::NullOrWithin(field, keys) => (field, keys, SetKind::SingleValued),
            Test::Null(_) | Test::NotNull(_) => return Ok(OfLevel::ALL),
        };
        let inputs = (latest_sets(level, |it| it.has_filter(field)), test, cell_rows.to_bits());
        let each = reads.memo(inputs, |reads, (shards, test, cell_rows)| {
            let cell_rows = f32::from_bits(cell_rows);
            all(shards.into_iter().map(|(it, sets)| it.labelled(reads, sets, test, cell_rows)))
                .map(EachShard)
        });
        each.map(OfLevel::Each)
    };
    let may_hold = |field, term: &Term| {
        let shards = latest_sets(level, |it| it.has_text(field));
        let inputs = (shards, (field, term), cell_rows.to_bits());
        let each = reads.memo(inputs, |reads, (shards, term, cell_rows)| {
            let cell_rows = f32::from_bits(cell_rows);
            all(shards.into_iter().map(|(it, sets)| it.holders(reads, sets, term, cell_rows)))
                .map(EachShard)
        });
        each.map(OfLevel::Each)
    };
    let filtered = search.filter.as_ref().map(|it| it.may_hold(&OfLevel::ALL, &may_pass));
    let worded = search.text.as_ref().map(|text| text.may_match(&OfLevel::ALL, &may_hold));
    let sets = all(filtered.into_iter().chain(worded))?;
    all(level.iter().enumerate().map(|(place, Member { shard, indexes, .. })| {
        let entries = shard.of_segments(reads, indexes)?;
        let sets = sets.iter().map(|set| set.of_shard(place));
        let sets = sets.chain([HoldingEntries { entries, row_share: 1.0 }]).collect();
        let HoldingEntries { entries, row_share } = HoldingEntries::in_all(sets);
        Ok(Matches::of(shard, entries, row_share))
    }))
}

/// Each shard of some `members`, with the sets of the last of its supplements that `has` some column, or else its own.
fn latest_sets<'a>(
    members: &[Member<'a>],
    has: impl Fn(&ShardSupplement) -> bool,
) -> Vec<(&'a Shard, SetStore<'a>)> {
    let latest = |&Member { shard, supplements, .. }: &Member<'a>| {
        (shard, supplements.iter().rfind(|it| has(it)).map_or(shard.sets(), |it| it.sets()))
    };
    members.iter().map(latest).collect()
}

impl Shard {
    /// The entries of the segments that are `asked`.
    fn of_segments(&self, reads: &Reads, asked: &[Option<u32>]) -> Result<MatchingEntries> {
        let count = asked.iter().flatten().count();
        if count == asked.len() {
            return Ok(MatchingEntries::ALL);
        }
        let is_asked = asked.iter().map(Option::is_some).collect_vec();
        // Most queries ask for all the segments that the version still has.
        let of_most = |_: &Reads, (shard, is_asked): (&Self, &[bool])| {
            Ok(shard.all_or_none_but(is_asked, true))
        };
        match 2 * count > asked.len() {
            true => reads.memo((self, &is_asked[..]), of_most).map(Arc::unwrap_or_clone),
            false => Ok(self.all_or_none_but(&is_asked, false)),
        }
    }

    /// The entries of the segments that are asked, at the cost of those that differ from `usual`.
    fn all_or_none_but(&self, is_asked: &[bool], usual: bool) -> MatchingEntries {
        let mut words =
            vec![if usual { u64::MAX } else { 0 }; self.entries().div_ceil(64) as usize];
        let few = is_asked.iter().positions(|it| *it != usual);
        for entry in few.flat_map(|number| self.entries_of_segment(number)) {
            words[*entry as usize / 64] ^= 1 << (entry % 64);
        }
        self.bitmap(words).into()
    }

    /// The entries that have a label among `keys`, and those that are not in the set of the `known` kind.
    fn labelled(
        &self,
        reads: &Reads,
        sets: SetStore,
        (field, keys, known): (i32, KeySet, SetKind),
        cell_rows: f32,
    ) -> Result<HoldingEntries> {
        let Some(labels) = sets.labels.iter().find(|labels| labels.field == field) else {
            return Ok(HoldingEntries::ALL);
        };
        let unknown =
            reads.memo((self, sets, known.key(field, &[])), |reads, (shard, sets, key)| {
                let known = shard.union(sets.keyed.get(reads, sets.object, &key)?.as_slice())?;
                Ok(RowSet::all(shard.entries()).and_not(&RowSet::from_words(known)))
            });
        let least = labels.least_with(reads, sets.object, keys)?;
        if let Some(count) = least.filter(|count| self.is_common(*count)) {
            let row_share = (labels.rows_with(keys, count) / (count as f32 * cell_rows)).min(1.0);
            return Ok(HoldingEntries { entries: MatchingEntries::ALL, row_share });
        }
        let most_blocks = if keys.is_of_subquery() { usize::MAX } else { MOST_BLOCKS };
        let Some(listed) = labels.part.rows_with(reads, sets.object, keys, most_blocks)? else {
            return Ok(HoldingEntries::ALL);
        };
        let bits = self.bitmap(listed.or(&*unknown?).to_words(self.entries()));
        let rows =
            labels.rows_with(keys, listed.len()) + (bits.count - listed.len()) as f32 * cell_rows;
        Ok(HoldingEntries::new(self, bits, rows, cell_rows))
    }

    /// Whether a set of so many `entries` rules out too few to be worth its bitmap.
    fn is_common(&self, entries: u32) -> bool {
        f64::from(entries) > COMMON_SHARE * f64::from(self.entries())
    }

    /// Its entries among `words`.
    fn bitmap(&self, mut words: Vec<u64>) -> Bitmap {
        words.resize(self.entries().div_ceil(64) as usize, 0);
        let valid = u64::MAX >> (self.entries().wrapping_neg() % 64);
        words.last_mut().into_iter().for_each(|last| *last &= valid);
        Bitmap::new(words)
    }

    fn holders(
        &self,
        reads: &Reads,
        SetStore { object, keyed: sets, .. }: SetStore,
        (field, term): (i32, &Term),
        cell_rows: f32,
    ) -> Result<HoldingEntries> {
        let key = |text: &String| SetKind::Term.key(field, text.as_bytes());
        let (start, word) = match term {
            Term::Word(word) => (None, Some(key(word))),
            Term::Prefix { start, stem } => (Some(key(start)), stem.as_ref().map(key)),
        };
        if start.as_ref().is_some_and(|it| sets.locate_start(it).nth(MOST_BLOCKS).is_some()) {
            return Ok(HoldingEntries {
                entries: MatchingEntries::ALL,
                row_share: cell_rows.recip(),
            });
        }
        let starting = start.map(|it| sets.starting_with(reads, object, &it)).transpose();
        let whole = word.map(|word| sets.get(reads, object, &word)).transpose()?.flatten();
        let stored = starting?.into_iter().flatten().map(|it| it.1).chain(whole).collect_vec();
        let rows = stored.iter().map(|set| Ok(StoredSet::parse(set)?.1 as f32));
        let (rows, bits) = (rows.sum::<Result<f32>>()?, self.bitmap(self.union(&stored)?));
        Ok(HoldingEntries::new(self, bits, rows, cell_rows))
    }

    /// The entries that are in any of some `stored` sets.
    fn union(&self, stored: &[impl AsRef<[u8]>]) -> Result<Vec<u64>> {
        let mut words = vec![0; self.entries().div_ceil(64) as usize];
        for bytes in stored {
            StoredSet::parse(bytes.as_ref())?.0.add_to(&mut words);
        }
        Ok(words)
    }
}
