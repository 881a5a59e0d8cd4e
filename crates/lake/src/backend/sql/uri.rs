//! A SQL catalog's URI, which is spelled as its writers spell it for SQLAlchemy.
//!
//! That is no URL: a password may hold `/`, `?` and `#`, and a login needs no host.

use std::path::PathBuf;

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};

/// The parts of `scheme://login@server/path?query`, with their escapes. It may hold secrets.
pub struct Uri<'a> {
    /// All between the scheme and the query.
    pub address: &'a str,
    pub query: &'a str,
    login: &'a str,
    server: &'a str,
    path: Option<&'a str>,
}

impl<'a> Uri<'a> {
    pub fn parse(uri: &'a str) -> Self {
        let text = uri.split_once("://").map_or(uri, |(_, rest)| rest);
        let end_of_login = end_of_login(text);
        let start = end_of_login.map_or(0, |at| at + 1);
        let (place, query) = text[start..].split_once('?').unwrap_or((&text[start..], ""));
        Self {
            address: &text[..start + place.len()],
            query,
            login: &text[..end_of_login.unwrap_or(0)],
            server: until(place, &['/']),
            path: place.split_once('/').map(|(_, path)| path),
        }
    }

    /// A URL of the same PostgreSQL database, or what is wrong, in words that quote nothing.
    pub fn postgres_url(&self) -> Result<String, &'static str> {
        let values = |key| self.query.split('&').filter_map(move |pair| pair.strip_prefix(key));
        // `sqlx` would take the last, which may be a standby that shows an old table.
        if values("host=").count() > 1 {
            return Err("it has several hosts: give one that leads to the primary");
        }
        // `sqlx` would ignore the list, and take a revoked certificate.
        if values("sslcrl=").chain(values("sslcrldir=")).any(|value| !value.is_empty()) {
            return Err("lists of revoked certificates are not supported");
        }
        let (host, port) = host_and_port(self.server).ok_or("its port is not a number")?;
        let (user, password) = self.login.split_once(':').unwrap_or((self.login, ""));
        let given = [("user", user), ("password", password), ("port", port)].into_iter();
        let mut parameters: Vec<_> = (given.filter(|(_, value)| !value.is_empty()))
            .map(|(key, value)| {
                let value: Vec<u8> = percent_decode_str(value).collect();
                format!("{key}={}", percent_encode(&value, NON_ALPHANUMERIC))
            })
            .collect();
        parameters.extend(self.query.split('&').map(with_port_apart));
        Ok(format!("postgres://{host}/{}?{}", self.path.unwrap_or_default(), parameters.join("&")))
    }

    /// The file of a SQLite catalog. SQLAlchemy has not always unescaped its name, so a file that has
    /// the name as it stands comes first.
    pub fn sqlite_file(&self) -> Option<PathBuf> {
        let written = self.path.filter(|_| self.address.starts_with('/'))?;
        let mut names = vec![written.to_owned(), unescaped(written)];
        if self.is_sqlite_uri() {
            let in_uri = |name: &String| {
                let path = name.strip_prefix("file:")?;
                let local = path.strip_prefix("//localhost").or(path.strip_prefix("//"));
                Some(unescaped(local.unwrap_or(path)))
            };
            names.extend(names.iter().filter_map(in_uri).collect::<Vec<_>>());
        }
        let existing = names.into_iter().map(PathBuf::from).find(|file| file.is_file());
        Some(existing.unwrap_or_else(|| written.into()))
    }

    /// Whether SQLite itself is told to change nothing.
    pub fn is_read_only_sqlite(&self) -> bool {
        self.is_sqlite_uri() && self.query.split('&').any(|pair| pair == "mode=ro")
    }

    fn is_sqlite_uri(&self) -> bool {
        let is_on = |value: &str| {
            ["true", "yes", "on", "y", "t", "1"].iter().any(|on| on.eq_ignore_ascii_case(value))
        };
        self.path.is_some_and(|path| path.starts_with("file"))
            && self.query.split('&').filter_map(|pair| pair.strip_prefix("uri=")).any(is_on)
    }
}

/// Where the `@` after the login is. For SQLAlchemy a password ends at the first `@`. An `@` may also
/// stand where a URL allows one: in the login, the database's name or a parameter's value.
fn end_of_login(text: &str) -> Option<usize> {
    let authority = until(text, &['/', '?']);
    let in_a_url = authority.rfind('@');
    let Some(colon) = authority.find(':') else { return in_a_url };
    let first = text[colon..].find('@').map(|at| colon + at);
    let Some(first) = first.filter(|at| *at > authority.len()) else { return in_a_url };
    let (before, after) = text.split_at(first);
    let is_in_a_value = before.split_once('?').is_some_and(|(_, query)| query.contains('='));
    let is_in_a_name = !before.contains('?') && !until(after, &['?']).contains('/');
    let has_a_server = host_and_port(&authority[in_a_url.map_or(0, |at| at + 1)..]).is_some();
    if has_a_server && (is_in_a_value || is_in_a_name) { in_a_url } else { Some(first) }
}

/// Either may be empty. None if the port is not a number.
fn host_and_port(server: &str) -> Option<(&str, &str)> {
    let split = server.rsplit_once(':').filter(|_| !server.ends_with(']'));
    let (host, port) = split.unwrap_or((server, ""));
    (port.is_empty() || port.parse::<u16>().is_ok()).then_some((host, port))
}

/// Makes two parameters of `host=name:port`, and leaves any other as it is.
fn with_port_apart(parameter: &str) -> String {
    let server = parameter.strip_prefix("host=").map(unescaped).unwrap_or_default();
    let is_in_a_host = |symbol: char| symbol.is_ascii_alphanumeric() || "-.".contains(symbol);
    match host_and_port(&server) {
        Some((host, port)) if !port.is_empty() && host.chars().all(is_in_a_host) => {
            format!("host={host}&port={port}")
        }
        _ => parameter.to_owned(),
    }
}

fn until<'a>(text: &'a str, symbols: &[char]) -> &'a str {
    text.split(symbols).next().unwrap_or(text)
}

fn unescaped(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sqlalchemys_spellings_become_urls() {
        for (written, url) in [
            ("u:k/Z+=@h:1/db", "h/db?user=u&password=k%2FZ%2B%3D&port=1&"),
            ("u:/k@h/db", "h/db?user=u&password=%2Fk&"),
            ("u:7?k@h", "h/?user=u&password=7%3Fk&"),
            ("u@x:k#%40@[::1]/db?a=b@c", "[::1]/db?user=u%40x&password=k%23%40&a=b@c"),
            ("u:k@@h/db", "h/db?user=u&password=k%40&"),
            ("u@/db?host=h%3A1", "/db?user=u&host=h&port=1"),
            ("/db?host=/cloudsql/a:b:1", "/db?host=/cloudsql/a:b:1"),
            ("/db?host=::1", "/db?host=::1"),
            ("h:1/db?user=u@x&sslcert=/a", "h/db?port=1&user=u@x&sslcert=/a"),
            ("u@h:1/d@b", "h/d@b?user=u&port=1&"),
        ] {
            let made = Uri::parse(&format!("postgresql+psycopg2://{written}")).postgres_url();
            assert_eq!(made, Ok(format!("postgres://{url}")));
        }
    }
}
