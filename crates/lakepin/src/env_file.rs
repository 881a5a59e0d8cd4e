//! The `NAME=value` lines of an `--env-file`.
//!
//! Values are often secrets. So nothing in them is expanded, and no error quotes them.

use std::io::{self, Write};
use std::path::Path;

use anyhow::{anyhow, ensure};

const BLANKS: [char; 3] = [' ', '\t', '\u{a0}'];
/// What follows a backslash between double quotes, and what the two stand for.
const ESCAPES: [(char, char); 5] = [('\\', '\\'), ('"', '"'), ('$', '$'), ('n', '\n'), ('r', '\r')];

/// The variables in `file`, in order.
pub fn read(file: &Path) -> anyhow::Result<Vec<(String, String)>> {
    let bytes = std::fs::read(file)?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed && !text.contains('\0'), "it is not text: save it as UTF-8");
    parse(&text.replace("\r\n", "\n").replace('\r', "\n"))
}

/// Writes a line that [`read`] gives back unchanged.
pub fn write(file: &mut impl Write, name: &str, value: &str) -> io::Result<()> {
    let escaped = value.chars().flat_map(|c| match ESCAPES.iter().find(|(_, meant)| *meant == c) {
        Some((written, _)) => vec!['\\', *written],
        None => vec![c],
    });
    writeln!(file, "{name}=\"{}\"", escaped.collect::<String>())
}

fn parse(text: &str) -> anyhow::Result<Vec<(String, String)>> {
    let (mut variables, mut rest) = (Vec::new(), text.trim_start());
    while !rest.is_empty() {
        let line = text[..text.len() - rest.len()].matches('\n').count() + 1;
        if !rest.starts_with('#') {
            variables.push(variable(&mut rest).map_err(|cause| anyhow!("line {line}: {cause}"))?);
        }
        rest = rest.split_once('\n').map_or("", |(_, next)| next.trim_start());
    }
    Ok(variables)
}

/// Takes one variable from the start of `rest`, and leaves at most a comment on its last line.
fn variable(rest: &mut &str) -> Result<(String, String), String> {
    let (name, after) = rest.split_once('=').unwrap_or_default();
    let name = name.strip_prefix("export ").unwrap_or(name).trim_matches(BLANKS);
    if name.is_empty() || !name.chars().all(|c| c.is_ascii_alphanumeric() || "_.".contains(c)) {
        return Err("expected NAME=value".into());
    }
    *rest = after.trim_start_matches(BLANKS);
    let value = match rest.chars().next() {
        Some(quote @ ('"' | '\'')) => quoted(rest, quote)
            .ok_or_else(|| format!("the value of {name} lacks its closing quote"))?,
        Some('“' | '‘') => return Err(format!("the value of {name} has curly quotes: use \"")),
        Some('#') if rest.len() < after.len() => return Ok((name.to_owned(), String::new())),
        _ => {
            let word;
            (word, *rest) = rest.split_at(rest.find(char::is_whitespace).unwrap_or(rest.len()));
            word.to_owned()
        }
    };
    match rest.trim_start_matches(BLANKS).chars().next() {
        None | Some('\n' | '#') => Ok((name.to_owned(), value)),
        Some(_) => {
            Err(format!("the value of {name} holds a space or a quote: put all of it in quotes"))
        }
    }
}

/// Takes a value in quotes from the start of `rest`. It may span lines.
fn quoted(rest: &mut &str, quote: char) -> Option<String> {
    let (mut value, mut chars) = (String::new(), rest[1..].chars());
    loop {
        let c = chars.next()?;
        let escape = ESCAPES.iter().find(|(written, _)| chars.as_str().starts_with(*written));
        if c == quote {
            *rest = chars.as_str();
            return Some(value);
        } else if let ('\\', '"', Some((_, meant))) = (c, quote, escape) {
            chars.next();
            value.push(*meant);
        } else {
            value.push(c);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn values(bytes: &[u8]) -> Result<Vec<String>, String> {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(bytes).unwrap();
        let variables = read(file.path()).map_err(|error| error.to_string())?;
        Ok(variables.into_iter().map(|(_, value)| value).collect())
    }

    #[test]
    fn a_value_is_taken_as_written() {
        for (line, value) in [
            ("A=pa$word", "pa$word"),
            ("A=\"pa$word ${HOME}\"", "pa$word ${HOME}"),
            (r"A=C:\new\it's#1==", r"C:\new\it's#1=="),
            ("A=#1", "#1"),
            (r#"A='a\n"b" # c'"#, r#"a\n"b" # c"#),
            (r#"A="a\n\"b\" \d""#, "a\n\"b\" \\d"),
            ("A='two\nlines' # a comment", "two\nlines"),
            ("  export A = b\t# a comment = c", "b"),
            ("A= # nothing", ""),
            ("# A=b\n\nA=", ""),
        ] {
            assert_eq!(values(line.as_bytes()), Ok(vec![value.to_owned()]), "{line}");
        }
    }

    #[test]
    fn files_from_windows_read_like_others() {
        let text = "\u{feff}A=é\r\n\r\nB=\"2\"\r\n";
        let utf16: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [text.as_bytes(), &utf16] {
            assert_eq!(values(bytes).unwrap(), ["é", "2"]);
        }
        assert!(values(b"A=\xe9").unwrap_err().contains("UTF-8"));
    }

    #[test]
    fn an_error_gives_the_line_and_not_the_value() {
        for (bad, cause) in [
            ("B=hush hush", "in quotes"),
            ("B='hush'hush", "in quotes"),
            ("B=\"hush", "closing quote"),
            ("B=“hush”", "curly quotes"),
            ("B: hush", "NAME=value"),
            ("hush", "NAME=value"),
        ] {
            let error = values(format!("A='1\n2'\n\n{bad}\nC=3").as_bytes()).unwrap_err();
            let is_right = error.starts_with("line 4: ") && error.contains(cause);
            assert!(is_right && !error.contains("hush"), "{error}");
        }
    }

    #[test]
    fn what_is_written_is_read_back() {
        let mut random = fastrand::Rng::with_seed(1);
        let alphabet: Vec<_> = "an \\\"'$#=\n\r\t“".chars().collect();
        for _ in 0..500 {
            let value: String = (0..8).map(|_| alphabet[random.usize(..alphabet.len())]).collect();
            let mut bytes = Vec::new();
            write(&mut bytes, "A", &value).unwrap();
            assert_eq!(values(&bytes), Ok(vec![value]));
        }
    }
}
