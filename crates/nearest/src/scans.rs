//! What a search has scanned, and the best rows that it has found there.

use foldhash::HashSet;
use itertools::Itertools;
use lakepin_segment::RowSet;
use lakepin_segment::vector::{Candidate, CellId, Request, RoundFindings, ScanRound, Yield};

use crate::glance::Glance;
use crate::stopping::{Causes, Evidence};

pub(crate) struct Scans {
    /// Its ceiling falls as rows are found.
    pub request: Request,
    pub candidates: Vec<Candidate>,
    /// The cells that were handed out to be scanned, and what they held.
    cells: HashSet<CellId>,
    yields: Vec<Yield>,
    glance: Option<Glance>,
    /// That of the latest scan.
    bar: f64,
    /// Cells beyond this key keep the narrow margin, except in a closer look.
    pub late_key: f64,
    /// The margins of the first scan: whether it was close, and its late key.
    first_margins: Option<(bool, f64)>,
    /// Whether all further ones have the wide margin, and the cells that are due again for that.
    is_wide: bool,
    doubted: Vec<CellId>,
}

impl Scans {
    pub fn new(request: Request) -> Self {
        let (candidates, cells, yields, first_margins, is_wide, doubted) = Default::default();
        let (glance, bar) = (None, f64::INFINITY);
        Self {
            request,
            candidates,
            cells,
            yields,
            glance,
            bar,
            late_key: bar,
            first_margins,
            is_wide,
            doubted,
        }
    }

    /// Gives the signs the wide margin from now on, also in the scanned cells that just missed the ceiling.
    pub fn widen(&mut self) {
        let ceiling = self.request.ceiling;
        let is_near =
            |it: &mut Yield| it.bound.max(it.floor - (it.best - it.floor) / 2.0) <= ceiling;
        self.doubted.extend(self.yields.extract_if(.., is_near).map(|it| it.cell));
        self.is_wide = true;
    }

    pub fn has(&self, cell: &CellId) -> bool {
        self.cells.contains(cell)
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    /// The scanned cells of some `segments`, in ascending order.
    pub fn cells_of(&self, segments: &RowSet) -> Vec<CellId> {
        let cells = self.cells.iter().copied().filter(|it| segments.contains(it.segment));
        cells.sorted_unstable().collect()
    }

    /// The share of the scanned cells that had a row to score.
    pub fn matching_share(&self) -> f64 {
        let possible = self.yields.iter().filter(|it| it.bound <= self.request.ceiling);
        possible.count().max(1) as f64 / self.cells.len().max(1) as f64
    }

    /// Takes in the rows of the `replies` to a `round`, and returns the rest of those together.
    pub fn add(
        &mut self,
        round: &ScanRound,
        replies: impl IntoIterator<Item = RoundFindings>,
    ) -> RoundFindings {
        let name = |row: &Candidate| (row.cell.segment, row.row);
        let known: HashSet<_> = self.candidates.iter().map(name).collect();
        let mut found = RoundFindings {
            candidates: std::mem::take(&mut self.candidates),
            ..RoundFindings::default()
        };
        for mut reply in replies {
            reply.candidates.retain(|row| !known.contains(&name(row)));
            found.add(reply, &mut self.request);
        }
        self.candidates = std::mem::take(&mut found.candidates);
        self.yields.append(&mut found.yields);
        if round.is_glance() {
            // Whether a row above the ceiling was glimpsed depends on its holder's passes.
            let glimpses = found.glimpses.drain(..).filter(|row| row.score <= self.request.ceiling);
            self.glance = Some(Glance::of(glimpses.collect(), self.request.limit));
        }
        found
    }

    /// A scan of `cells`, and of those that are due again. With a `guess` of the last hit's score, it is a glance.
    pub fn round(
        &mut self,
        mut cells: Vec<CellId>,
        guess: Option<f64>,
        is_close: bool,
    ) -> ScanRound {
        self.cells.reserve(cells.len());
        cells.retain(|cell| self.cells.insert(*cell));
        let (earlier_bar, mut again) = (self.bar, self.take_unrefined());
        again.append(&mut self.doubted);
        let late_key = if is_close { f64::INFINITY } else { self.late_key };
        let is_close = is_close || self.is_wide;
        // Other margins give rows other floors.
        let are_same =
            *self.first_margins.get_or_insert((is_close, late_key)) == (is_close, late_key);
        let earlier_bar = if are_same { earlier_bar } else { f64::NEG_INFINITY };
        again.sort_unstable();
        cells.extend(&again);
        cells.sort_unstable();
        self.bar = guess.unwrap_or(self.bar);
        ScanRound::Scan {
            cells,
            bar: self.bar,
            again,
            earlier_bar,
            glances: guess.is_some(),
            is_close,
            late_key,
        }
    }

    /// Raises the bar as far as the rows so far demand, and gives the scanned cells that are then due again.
    fn take_unrefined(&mut self) -> Vec<CellId> {
        let ceiling = self.request.ceiling;
        self.bar = match &self.glance {
            Some(_) if ceiling <= self.bar => return Vec::new(),
            Some(glance) if self.bar < glance.bar => glance.bar,
            Some(_) => f64::INFINITY,
            None => return Vec::new(),
        };
        let due = self.yields.extract_if(.., |it| it.floor <= self.bar.min(ceiling));
        due.map(|it| it.cell).collect()
    }

    /// The glance, while it knows more of the best rows than the candidates do.
    fn guessed_too_low(&self) -> Option<&Glance> {
        let ceiling = self.request.ceiling;
        self.glance.as_ref().filter(|it| self.bar < it.bar.min(ceiling))
    }

    /// What the cells that have a `key` have shown. Whether a cell that its radius rules out was scanned
    /// depends on its holder, so none counts.
    pub fn evidence(&self, causes: Causes, key: impl Fn(&CellId) -> Option<f64>) -> Evidence {
        let (cut, best) = match self.guessed_too_low() {
            Some(glance) => (self.request.ceiling.min(glance.bar), glance.cells.clone()),
            None => (self.request.ceiling, self.candidates.iter().map(|it| it.cell).collect()),
        };
        let key_of = self.request.keys();
        let cells = |rows| best.iter().copied().take(rows).unique();
        let (mut bests, mut radii) = (Vec::with_capacity(self.yields.len()), 0.0);
        let (mut last_in_reach, mut noises) =
            (f64::NEG_INFINITY, Vec::with_capacity(self.yields.len()));
        for found in self.yields.iter().filter(|it| it.bound <= cut) {
            let Some(key) = key(&found.cell) else { continue };
            bests.push((key, key_of(found.best)));
            noises.push(found.noise);
            radii += key - key_of(found.bound);
            if key.midpoint(key_of(found.bound)) <= key_of(cut) {
                last_in_reach = key.max(last_in_reach);
            }
        }
        let middle = noises.len() / 2;
        noises.push(0.0);
        Evidence {
            noise: (*noises.select_nth_unstable_by(middle, f32::total_cmp).1).into(),
            by_chance: radii / bests.len() as f64 / (self.request.query.values.len() as f64).sqrt(),
            causes,
            cut: key_of(cut),
            hit_cells: cells(self.request.limit).count(),
            winners: cells(usize::MAX).map(|it| key(&it).unwrap_or(f64::NEG_INFINITY)).collect(),
            last_in_reach,
            bests,
        }
    }

    /// The cells that beat their keys and that their radii do not rule out at a `cut`, each with its key and that
    /// of its best row.
    pub fn leaning(&self, cut: f64) -> impl Iterator<Item = (CellId, f64, f64)> {
        let key_of = self.request.keys();
        let leaning = self.yields.iter().filter(|it| it.best < it.hope);
        let keyed = leaning.map(move |it| (it.cell, [it.bound, it.hope, it.best].map(&key_of)));
        keyed
            .filter(move |(_, [bound, ..])| *bound <= cut)
            .map(|(cell, [_, key, best])| (cell, key, best))
    }

    /// The cell of each of the best rows so far.
    pub fn hit_cells(&self) -> Vec<CellId> {
        self.candidates.iter().take(self.request.limit).map(|it| it.cell).collect()
    }

    /// The rows that may be among the best, by ascending estimate.
    pub fn finish(mut self) -> Vec<Candidate> {
        self.candidates.retain(|row| row.bounds().0 <= self.request.ceiling);
        Candidate::narrow(&mut self.candidates, self.request.limit);
        self.candidates
    }
}
