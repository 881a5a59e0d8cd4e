//! Which nodes are up: SWIM (foca) on UDP, and a repair by whole lists.
//!
//! Gossip spreads single changes cheaply, but teaches a newcomer a thousand members slowly. So every
//! packet carries a digest of its sender's list, and a node that sees another digest pulls that list.

mod address;
mod packet;
mod protocol;
#[cfg(test)]
mod simulation;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::key::ClusterKey;
use crate::{ClusterConfig, LifeStage, Members, NodeId, Profile};
use packet::{Identity, MAX_PACKET_BYTES};
use protocol::Protocol;

/// A node that believes that it is alone takes on every object, so it waits this long for peers.
const JOIN_WAIT: Duration = Duration::from_secs(2);
const RESOLVE_PERIOD: Duration = Duration::from_secs(5);
/// So many seeds are tried to see whether any is up.
const PROBED_SEEDS: usize = 8;

pub(crate) struct Membership {
    members: watch::Receiver<Arc<Members>>,
    seeds: watch::Receiver<Vec<SocketAddr>>,
    stage: watch::Sender<LifeStage>,
    has_had_peers: Arc<AtomicBool>,
    expects_peers: bool,
    leave: DropGuard,
}

impl Membership {
    pub async fn start(config: &ClusterConfig, key: ClusterKey) -> io::Result<(NodeId, Self)> {
        let socket = UdpSocket::bind(config.listen).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on UDP {}: {error}", config.listen))
        })?;
        let seeds = address::resolve(&config.join, config.listen).await?;
        let me = NodeId(address::advertised(config, &seeds).await?);
        let is_me = |seed: &SocketAddr| {
            let is_local = config.listen.ip().is_unspecified() && seed.ip().is_loopback();
            *seed == me.0 || (is_local && seed.port() == config.listen.port())
        };
        let names_only_me = !seeds.is_empty() && seeds.iter().all(is_me);
        let expects_peers = !config.join.is_empty() && !names_only_me;

        let generation = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let profile = Profile::new(me, config.name.as_deref(), config.zone.as_deref());
        let profile = Profile { stage: LifeStage::Joining, size: config.size, ..profile };
        let identity = Identity { node: me, generation, profile };
        let protocol = Protocol::new(identity, key, rand::random(), Instant::now());
        let (publish, mut members) = watch::channel(protocol.members());
        let ((stage, stages), has_had_peers) = (watch::channel(profile.stage), Arc::default());
        let publish = (publish, Arc::clone(&has_had_peers));
        let (resolved, seeds) = watch::channel(seeds);
        let leave = CancellationToken::new();
        tokio::spawn(keep_resolving(config.join.clone(), config.listen, resolved));
        tokio::spawn(drive(protocol, socket, seeds.clone(), stages, publish, leave.clone()));
        if expects_peers {
            let _ = timeout(JOIN_WAIT, members.changed()).await;
        }
        Ok((
            me,
            Self { members, seeds, stage, has_had_peers, expects_peers, leave: leave.drop_guard() },
        ))
    }

    pub fn members(&self) -> Arc<Members> {
        self.members.borrow().clone()
    }

    pub fn joined(&self) -> bool {
        !self.expects_peers || self.has_had_peers()
    }

    pub fn has_had_peers(&self) -> bool {
        self.has_had_peers.load(Relaxed)
    }

    pub async fn is_shut_out(&self, me: NodeId) -> bool {
        if self.joined() {
            return false;
        }
        let seeds = self.seeds.borrow().clone().into_iter().filter(|seed| *seed != me.0);
        let probes = FuturesUnordered::from_iter(seeds.take(PROBED_SEEDS).map(TcpStream::connect));
        timeout(JOIN_WAIT, probes.any(|probe| std::future::ready(probe.is_ok()))).await == Ok(true)
    }

    pub fn stage(&self) -> LifeStage {
        *self.stage.borrow()
    }

    pub fn reach(&self, next: LifeStage) {
        self.stage.send_if_modified(|stage| std::mem::replace(stage, next.max(*stage)) < next);
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Members>> {
        let mut members = self.members.clone();
        members.mark_unchanged();
        members
    }

    pub async fn leave(&self) {
        self.leave.token().cancel();
        let mut members = self.watch();
        while members.changed().await.is_ok() {}
    }
}

/// Gives the protocol its packets and its time, and carries out what it decides.
async fn drive(
    mut protocol: Protocol,
    socket: UdpSocket,
    seeds: watch::Receiver<Vec<SocketAddr>>,
    mut stages: watch::Receiver<LifeStage>,
    (publish, has_had_peers): (watch::Sender<Arc<Members>>, Arc<AtomicBool>),
    leave: CancellationToken,
) {
    let mut buffer = [0; MAX_PACKET_BYTES];
    let mut has_left = false;
    while !has_left {
        tokio::select! {
            () = leave.cancelled() => {
                protocol.leave(Instant::now());
                has_left = true;
            }
            Ok(()) = stages.changed() => protocol.reach(*stages.borrow(), Instant::now()),
            received = socket.recv(&mut buffer) => if let Ok(len) = received {
                protocol.receive(&buffer[..len], Instant::now());
            },
            () = sleep_until(protocol.next_timer().into()) => {
                protocol.advance(&seeds.borrow(), Instant::now());
            }
        }
        for (to, packet) in protocol.take_outgoing() {
            // The protocol tolerates loss, so a packet that cannot be sent is merely lost.
            let _ = socket.send_to(&packet, to).await;
        }
        let members = protocol.members();
        if !Arc::ptr_eq(&members, &publish.borrow()) {
            metrics::gauge!("lakepin_cluster_members").set(members.nodes().len() as f64);
            tracing::debug!(nodes = members.nodes().len(), "the members changed");
            has_had_peers.fetch_or(members.iter().count() > 1, Relaxed);
            publish.send_replace(members);
        }
    }
}

/// The addresses behind a name change as nodes are replaced.
async fn keep_resolving(
    join: Vec<String>,
    listen: SocketAddr,
    seeds: watch::Sender<Vec<SocketAddr>>,
) {
    while join.iter().any(|name| name.parse::<SocketAddr>().is_err()) {
        sleep(RESOLVE_PERIOD).await;
        if seeds.send(address::resolve(&join, listen).await.unwrap_or_default()).is_err() {
            return;
        }
    }
}
