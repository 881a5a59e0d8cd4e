//! Who may use a node that takes no tokens: any program on its machine, but no web page except its own.

use std::net::IpAddr;

use axum::http::uri::Authority;

/// A browser names another origin's page in `Origin`. A page that has pointed its own DNS name at
/// this machine counts as the same origin, but that name shows in `Host`.
pub(super) fn check(host: Option<&str>, origin: Option<&str>) -> Result<(), &'static str> {
    if !host.is_none_or(is_beyond_dns) {
        return Err("without LAKEPIN_TOKEN, a node answers only to `localhost` or an IP address");
    }
    let is_own =
        |origin: &str| origin.split_once("://").is_some_and(|(_, from)| Some(from) == host);
    origin
        .is_none_or(is_own)
        .then_some(())
        .ok_or("a web page of another origin may not query this node")
}

fn is_beyond_dns(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        name.eq_ignore_ascii_case("localhost")
            || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_a_token_only_programs_and_the_own_page_pass() {
        for (host, origin, passes) in [
            ("127.0.0.1:7470", None, true),
            ("[::1]:7470", None, true),
            ("localhost:7470", Some("http://localhost:7470"), true),
            ("localhost:7470", Some("http://localhost:8080"), false),
            ("127.0.0.1:7470", Some("https://pages.example"), false),
            ("127.0.0.1:7470", Some("null"), false),
            ("pages.example:7470", Some("http://pages.example:7470"), false),
            ("localhost.pages.example", None, false),
        ] {
            assert_eq!(check(Some(host), origin).is_ok(), passes, "{host} {origin:?}");
        }
    }
}
