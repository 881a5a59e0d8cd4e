//! Lets concurrent fetches share the sifts of a huge page. Each pass over it serves all who have
//! come since the last one began.

use std::sync::Arc;

use foldhash::HashMap;
use futures::channel::oneshot;
use lakepin_blocks::ObjectId;
use parking_lot::Mutex;

use super::wave::WaveLimits;
use crate::error::Parsed;
use crate::format::PageCursor;
use crate::scan::{Sift, Taker};

/// The pages, with the values of all the takers of one pass.
type Sifted = Parsed<Arc<Vec<PageCursor>>>;
type SiftQueue = Vec<(Taker, oneshot::Sender<Sifted>)>;

/// For each page that is being sifted, those who wait for its next pass.
#[derive(Default)]
pub struct Sifts(Mutex<HashMap<ObjectId, SiftQueue>>);

impl Sifts {
    /// The outcome of the next pass over `page`, and whether `taker` is the first to wait for it.
    pub fn join(
        self: &Arc<Self>,
        page: ObjectId,
        sift: Sift,
        taker: Taker,
        limits: &Arc<WaveLimits>,
    ) -> (oneshot::Receiver<Sifted>, bool) {
        let ((sender, outcome), mut lines) = (oneshot::channel(), self.0.lock());
        let line = lines.entry(page).or_insert_with(|| {
            tokio::spawn(self.clone().serve(page, Arc::new(sift), limits.clone()));
            SiftQueue::new()
        });
        line.push((taker, sender));
        (outcome, line.len() == 1)
    }

    async fn serve(self: Arc<Self>, page: ObjectId, sift: Arc<Sift>, limits: Arc<WaveLimits>) {
        loop {
            let (sifts, pass) = (self.clone(), sift.clone());
            let served = limits.stream(sift.bytes(), move || {
                sifts.pass(page, &pass);
                Ok(())
            });
            let has_failed = served.await.is_err();
            let mut lines = self.0.lock();
            if has_failed || lines[&page].is_empty() {
                lines.remove(&page);
                return;
            }
        }
    }

    /// Blocks.
    fn pass(&self, page: ObjectId, sift: &Sift) {
        let line = self.0.lock().get_mut(&page).map(std::mem::take).unwrap_or_default();
        let waiting = line.into_iter().filter(|(taker, _)| !taker.has_left());
        let (takers, senders): (Vec<_>, Vec<_>) = waiting.unzip();
        if !takers.is_empty() {
            let sifted = sift.run(&takers).map(Arc::new);
            // Some may have left meanwhile.
            senders.into_iter().for_each(|sender| _ = sender.send(sifted.clone()));
        }
    }
}
