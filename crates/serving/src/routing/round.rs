//! One stage of a query, from its items to an answer or a failure for each.
//!
//! A reply covers all the items of its call, and cannot be taken apart. So the calls form a tree: a
//! call that is declined, fails or is overdue gets *backups*, which share its items among them. Either
//! its own reply counts, or those of all its backups.

use std::ops::Range;
use std::time::{Duration, Instant};

use itertools::Itertools;
use lakepin_cluster::NodeId;

use super::Routes;
use super::choice::{COLD, Choice, ChoiceLimits, Chooser, View};
use super::copies::Lack;
use super::work::RoundWork;

/// Longer than the waves of a cold call, so that only a stalled one is doubled.
const STALLED_AFTER: Duration = Duration::from_millis(500);

/// A call to send.
pub struct RoutedCall<'a> {
    /// Counts from zero.
    pub id: usize,
    /// Whom to ask.
    pub node: NodeId,
    /// What about, in the order that the round was given.
    pub items: &'a [u32],
    /// Whether the node should say so if it is cold, and not read the store.
    pub may_decline: bool,
    /// The offsets of the items that a node with a better claim has too, in order. They must cost no more
    /// here, and displace nothing. Otherwise an overload would add to itself.
    pub spare: &'a [u32],
}

/// How a call ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CallEnd {
    /// The node answered for all the items.
    Answered,
    /// It declined, since it lacks the items at these offsets in the call, or else their version.
    Cold(Vec<u32>),
    /// It declined, since it lacks those items and has no room to copy them.
    NoRoom(Vec<u32>),
    /// It declined, since it cannot read the store.
    NoStore,
    /// It could not be reached.
    Unreachable,
    /// It failed, and another node may not.
    Unable,
    /// It had no room for the work, so that only a warm node could do better.
    Full,
    /// Some item's data is at fault, so any node would fail.
    BadData,
    /// The request is at fault, or its time is up.
    BadRequest,
}

/// What became of some items.
#[derive(Debug, PartialEq, Eq)]
pub struct RoundOutcome {
    /// The items.
    pub items: Vec<u32>,
    /// The call whose reply is their answer, or tells why they have none. It may be unanswered.
    pub call: usize,
    /// The node of that call.
    pub node: NodeId,
}

/// The calls of one stage.
pub struct Round<R> {
    routes: R,
    work: RoundWork,
    attempts: Vec<Attempt>,
    /// The attempts that back up no other come first, and are this many.
    first_attempts: usize,
    open_attempts: usize,
    has_failed: bool,
    sent: usize,
}

/// What one node is asked about.
#[derive(Default)]
struct Share {
    items: Vec<u32>,
    spare: Vec<u32>,
}

struct Attempt {
    choice: Choice,
    items: Vec<u32>,
    spare: Vec<u32>,
    sent_at: Instant,
    backs_up: Option<usize>,
    backups: Range<usize>,
    /// Whether the backups ask the same node about one item each.
    is_split: bool,
    /// Whether it has been doubled for stalling.
    is_doubled: bool,
    verdict: Option<CallEnd>,
    progress: AttemptProgress,
}

/// How far an attempt and its backups have come. Several attempts have come as far as the greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum AttemptProgress {
    Answered,
    /// Some item has failed, and would on any node.
    Hopeless,
    /// Some item has failed, and no node is left to ask.
    Stuck,
    Open,
}

impl<R: Routes> Round<R> {
    /// Starts to ask about `items`. The time that this takes follows their number alone.
    pub fn start(routes: R, items: &[u32], work: RoundWork, view: &mut View) -> Self {
        let mut round = Self {
            routes,
            work,
            attempts: Vec::new(),
            first_attempts: 0,
            open_attempts: 0,
            has_failed: false,
            sent: 0,
        };
        let shares = round.share_out(items, ChoiceLimits::default(), false, view);
        round.add(shares.expect("an item that is untried has a node"), None, view.now);
        (round.first_attempts, round.open_attempts) = (round.attempts.len(), round.attempts.len());
        view.router.earn(round.attempts.len(), view.now);
        round
    }

    /// The next call to send, if any is due.
    pub fn next_call(&mut self) -> Option<RoutedCall<'_>> {
        let (id, Attempt { choice, items, spare, .. }) = (self.sent, self.attempts.get(self.sent)?);
        self.sent += 1;
        Some(RoutedCall { id, node: choice.node, items, may_decline: !choice.insist, spare })
    }

    /// Whether every item has its outcome, or one has failed that the round cannot go on without.
    pub fn is_done(&self) -> bool {
        self.open_attempts == 0 || (self.has_failed && !self.work.partial)
    }

    /// Whether every item has been answered.
    pub fn is_answered(&self) -> bool {
        self.open_attempts == 0 && !self.has_failed
    }

    /// Takes in how a call ended.
    pub fn end_call(&mut self, call: usize, verdict: CallEnd, view: &mut View) {
        let attempt = &mut self.attempts[call];
        let node = attempt.choice.node;
        match &verdict {
            CallEnd::Cold(offsets) | CallEnd::NoRoom(offsets) => {
                let lack =
                    if matches!(verdict, CallEnd::Cold(_)) { Lack::Copy } else { Lack::Room };
                let named = offsets.iter().filter_map(|offset| attempt.items.get(*offset as usize));
                for item in named.chain(attempt.items.iter().filter(|_| offsets.is_empty())) {
                    view.router.copies.note_lack(node, self.routes.id(*item), lack, view.now);
                }
            }
            CallEnd::Answered if attempt.choice.is_try => {
                let ids = attempt.items.iter().map(|item| self.routes.id(*item));
                view.router.copies.note_held(node, ids, view.now);
            }
            CallEnd::NoStore | CallEnd::Unreachable => view.router.note_absence(node, view.now),
            // A quick refusal shows no queue, but other nodes with copies should now take its calls.
            CallEnd::Full => view.router.note_delay(node, COLD, view.now),
            _ => {}
        }
        let may_not_decline = attempt.choice.insist && is_decline(&verdict);
        attempt.verdict = Some(if may_not_decline { CallEnd::Unable } else { verdict });
        if self.matters(call) {
            self.recover(call, view);
            self.settle(call);
        }
    }

    /// Backs up the calls whose nodes have fallen silent, and once each light one that has stalled.
    pub fn check(&mut self, view: &mut View) {
        for call in 0..self.attempts.len() {
            let Attempt { choice, sent_at, is_doubled, .. } = self.attempts[call];
            let has_stalled = self.work.light && !is_doubled && view.now - sent_at > STALLED_AFTER;
            if (has_stalled || view.is_silent(choice.node)) && self.is_only_hope(call) {
                let is_extra = !view.is_lost(choice.node, self.routes.placement());
                self.attempts[call].is_doubled |= self.back_up(call, is_extra, view);
            }
        }
    }

    /// Repeats item by item the open calls to a `node` whose read of the store has stalled.
    pub fn isolate(&mut self, node: NodeId, now: Instant) {
        for call in 0..self.attempts.len() {
            let Attempt { choice, ref items, .. } = self.attempts[call];
            if choice.node == node && items.len() > 1 && self.is_only_hope(call) {
                self.split(call, now);
            }
        }
    }

    /// Whether `call` is open and needed, and has no backups under way.
    fn is_only_hope(&self, call: usize) -> bool {
        let Attempt { verdict, is_split, .. } = &self.attempts[call];
        let has_open_backups = self.progress_of_backups(call) == Some(AttemptProgress::Open);
        verdict.is_none() && !is_split && !has_open_backups && self.matters(call)
    }

    /// Each item is in exactly one outcome.
    pub fn outcomes(mut self) -> Vec<RoundOutcome> {
        let mut outcomes = Vec::with_capacity(self.first_attempts);
        let mut unvisited = (0..self.first_attempts).rev().collect_vec();
        while let Some(last) = unvisited.pop() {
            let Attempt { backups, verdict, .. } = &self.attempts[last];
            if !backups.is_empty() && *verdict != Some(CallEnd::Answered) {
                unvisited.extend(backups.clone().rev());
                continue;
            }
            // A decline says less than the failure or the silence that led to it.
            let call = self.chain(last).find(|call| !self.was_declined(*call)).unwrap_or(last);
            let items = std::mem::take(&mut self.attempts[last].items);
            outcomes.push(RoundOutcome { items, call, node: self.attempts[call].choice.node });
        }
        outcomes
    }

    /// Finds other ways to an answer for a call that has ended, unless some are under way.
    fn recover(&mut self, call: usize, view: &mut View) {
        let Attempt { verdict: Some(verdict), is_split, items, .. } = &self.attempts[call] else {
            return;
        };
        let (verdict, is_single) = (verdict.clone(), items.len() == 1);
        let has_open_backups = self.progress_of_backups(call) == Some(AttemptProgress::Open);
        // While the call was open, its backups asked only the nodes that would have been quicker.
        if *is_split || (has_open_backups && !self.has_stuck_backup(call)) {
            return;
        }
        self.attempts[call].backups = 0..0;
        let is_backed_up = match verdict {
            CallEnd::Answered | CallEnd::BadRequest => return,
            // The node did none of the work, so asking another adds no load.
            CallEnd::Cold(_) | CallEnd::NoRoom(_) | CallEnd::NoStore | CallEnd::Unreachable => {
                self.back_up(call, false, view)
            }
            CallEnd::Unable | CallEnd::Full => self.back_up(call, true, view),
            CallEnd::BadData => false,
        };
        // Only a failure can be one item's fault. More calls would not help a node that is full or away.
        let may_be_one_item = matches!(verdict, CallEnd::Unable | CallEnd::BadData) && !is_single;
        if !is_backed_up && may_be_one_item && self.work.partial {
            self.split(call, view.now);
        }
    }

    /// Asks other nodes about the items of `call`, if each has one. Calls that add load are `extra`.
    fn back_up(&mut self, call: usize, extra: bool, view: &mut View) -> bool {
        let mut limits = ChoiceLimits::default();
        for earlier in self.chain(call) {
            let Attempt { choice, verdict, is_split, .. } = &self.attempts[earlier];
            let nodes = match verdict {
                None if *is_split => continue,
                None | Some(CallEnd::Full) => &mut limits.busy,
                Some(verdict) if is_decline(verdict) => &mut limits.declined,
                Some(_) => &mut limits.failed,
            };
            nodes.push(choice.node);
            limits.is_under_way |= verdict.is_none();
        }
        let shares = self.share_out(&self.attempts[call].items, limits, extra, view);
        shares.map(|shares| self.add(shares, Some(call), view.now)).is_some()
    }

    /// Repeats a call item by item, so that one item that stalls or fails takes no other with it.
    fn split(&mut self, call: usize, now: Instant) {
        let Attempt { choice, items, is_split, .. } = &mut self.attempts[call];
        let choice = Choice::insisting_on(choice.node);
        let shares = items
            .iter()
            .map(|item| (choice, Share { items: vec![*item], spare: Vec::new() }))
            .collect();
        *is_split = true;
        self.add(shares, Some(call), now);
    }

    /// Each chosen node's items, if every item has a node and the budget allows.
    fn share_out(
        &self,
        items: &[u32],
        limits: ChoiceLimits,
        extra: bool,
        view: &mut View,
    ) -> Option<Vec<(Choice, Share)>> {
        let mut chooser = Chooser::new(view, &limits, &self.routes, self.work);
        let mut shares = foldhash::HashMap::<_, Share>::default();
        for item in items {
            let choice = chooser.choose(*item)?;
            let share = shares.entry(choice).or_default();
            if !choice.insist && chooser.is_spare(*item, choice.node) {
                share.spare.push(share.items.len() as u32);
            }
            share.items.push(*item);
        }
        for question in chooser.questions() {
            view.router.copies.raise(question, view.now);
        }
        let can_afford = !extra || view.router.spend(shares.len() as u32, view.now);
        let in_order = shares.into_iter().sorted_unstable_by_key(|(_, share)| share.items[0]);
        can_afford.then(|| in_order.collect())
    }

    fn add(&mut self, shares: Vec<(Choice, Share)>, backs_up: Option<usize>, now: Instant) {
        let start = self.attempts.len();
        self.attempts.extend(shares.into_iter().map(|(choice, Share { items, spare })| Attempt {
            choice,
            items,
            spare,
            sent_at: now,
            backs_up,
            backups: 0..0,
            is_split: false,
            is_doubled: false,
            verdict: None,
            progress: AttemptProgress::Open,
        }));
        if let Some(call) = backs_up {
            self.attempts[call].backups = start..self.attempts.len();
        }
    }

    /// Carries a change of `call` up to the attempts that it backs up.
    fn settle(&mut self, mut call: usize) {
        loop {
            let progress = match (&self.attempts[call].verdict, self.progress_of_backups(call)) {
                (Some(CallEnd::Answered), _) => AttemptProgress::Answered,
                (None, None | Some(AttemptProgress::Stuck)) => AttemptProgress::Open,
                (_, Some(progress)) => progress,
                (Some(CallEnd::BadData | CallEnd::BadRequest), None) => AttemptProgress::Hopeless,
                (Some(_), None) => AttemptProgress::Stuck,
            };
            self.attempts[call].progress = progress;
            match self.attempts[call].backs_up {
                _ if progress == AttemptProgress::Open => return,
                Some(earlier) => call = earlier,
                None => {
                    self.open_attempts -= 1;
                    self.has_failed |= progress != AttemptProgress::Answered;
                    return;
                }
            }
        }
    }

    fn progress_of_backups(&self, call: usize) -> Option<AttemptProgress> {
        self.attempts[self.attempts[call].backups.clone()].iter().map(|it| it.progress).max()
    }

    /// Whether some item of `call` will get no answer from its backups, even if others are open.
    fn has_stuck_backup(&self, call: usize) -> bool {
        self.attempts[call].backups.clone().any(|backup| match &self.attempts[backup] {
            Attempt { progress: AttemptProgress::Open, verdict: Some(_), .. } => {
                self.has_stuck_backup(backup)
            }
            Attempt { progress, .. } => *progress == AttemptProgress::Stuck,
        })
    }

    /// Whether the reply to `call` can still become part of an outcome.
    fn matters(&self, call: usize) -> bool {
        self.chain(call).all(|call| {
            let Attempt { progress, backs_up, .. } = self.attempts[call];
            let is_current = |earlier: usize| self.attempts[earlier].backups.contains(&call);
            progress == AttemptProgress::Open && backs_up.is_none_or(is_current)
        })
    }

    /// `call`, the call that it backs up, and so on.
    fn chain(&self, call: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(call), |call| self.attempts[*call].backs_up)
    }

    fn was_declined(&self, call: usize) -> bool {
        self.attempts[call].verdict.as_ref().is_some_and(is_decline)
    }
}

fn is_decline(verdict: &CallEnd) -> bool {
    matches!(verdict, CallEnd::Cold(_) | CallEnd::NoRoom(_) | CallEnd::NoStore)
}
