//! From names and wildcard addresses to addresses that peers can reach.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};

use crate::ClusterConfig;

/// The addresses behind `names` that a socket at `listen` can reach. A name that is malformed is an
/// error, but one that does not resolve is not, since its nodes may not have started.
pub(super) async fn resolve(names: &[String], listen: SocketAddr) -> io::Result<Vec<SocketAddr>> {
    let mut addresses = Vec::new();
    for name in names {
        match tokio::net::lookup_host(name).await {
            Ok(found) => {
                addresses.extend(found.filter(|found| found.is_ipv4() == listen.is_ipv4()))
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                return Err(io::Error::new(error.kind(), format!("`{name}` is not a host:port")));
            }
            Err(error) => tracing::warn!(name, %error, "cannot resolve a node's name"),
        }
    }
    Ok(addresses)
}

/// The address that names this node.
pub(super) async fn advertised(
    config: &ClusterConfig,
    seeds: &[SocketAddr],
) -> io::Result<SocketAddr> {
    let listen = config.listen;
    if let Some(name) = &config.advertise {
        let found = resolve(std::slice::from_ref(name), listen).await?;
        let usable = found.into_iter().find(|address| !address.ip().is_unspecified());
        return usable
            .ok_or_else(|| io::Error::other(format!("`{name}` is no address to advertise")));
    }
    if !listen.ip().is_unspecified() {
        return Ok(listen);
    }
    let towards_seeds = seeds.iter().filter_map(|seed| source_ip(listen.ip(), *seed).ok());
    let interfaces = if_addrs::get_if_addrs()?.into_iter().filter(|one| !one.is_link_local());
    let ip = towards_seeds
        .chain(interfaces.map(|interface| interface.ip()))
        .filter(|ip| ip.is_ipv4() == listen.is_ipv4())
        .min_by_key(IpAddr::is_loopback);
    Ok(SocketAddr::new(ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), listen.port()))
}

/// The address from which this machine would send to `peer`. Nothing is sent.
fn source_ip(wildcard: IpAddr, peer: SocketAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind((wildcard, 0))?;
    socket.connect(peer)?;
    Ok(socket.local_addr()?.ip())
}
