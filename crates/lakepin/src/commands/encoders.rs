//! The flags that name the encoders of vector columns.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use lakepin_lake::TableName;
use lakepin_query::{EncoderSettings, Encoders};
use reqwest::Url;

use crate::exit::usage;
use crate::settings::variable_for;

/// They are read after clap, whose errors would show a key.
#[derive(clap::Args)]
pub struct EncoderFlags {
    /// A server of embeddings with OpenAI's interface, which turns prompts and pictures into vectors
    /// of this column. It may be repeated
    #[arg(long, value_name = "TABLE:COLUMN=URL", value_delimiter = ',')]
    encoder: Vec<String>,
    /// The model to ask that server for
    #[arg(long, value_name = "TABLE:COLUMN=NAME", value_delimiter = ',')]
    encoder_model: Vec<String>,
    /// That server's API key
    #[arg(long, value_name = "TABLE:COLUMN=KEY", value_delimiter = ',')]
    encoder_key: Vec<String>,
}

impl EncoderFlags {
    pub fn encoders(&self) -> anyhow::Result<Encoders> {
        Ok(Encoders::new(self.settings()?)?)
    }

    /// The same as variables, for other processes.
    pub fn variables(&self) -> Vec<(String, String)> {
        let flags = [
            ("encoder", &self.encoder),
            ("encoder-model", &self.encoder_model),
            ("encoder-key", &self.encoder_key),
        ];
        let given = flags.into_iter().filter(|(_, values)| !values.is_empty());
        given.map(|(flag, values)| (variable_for(flag), values.join(","))).collect()
    }

    fn settings(&self) -> anyhow::Result<Vec<EncoderSettings>> {
        let mut models = by_column("--encoder-model", "NAME", &self.encoder_model)?;
        let mut keys = by_column("--encoder-key", "KEY", &self.encoder_key)?;
        let mut all = Vec::new();
        for (place, url) in by_column("--encoder", "URL", &self.encoder)? {
            let (model, key) = (models.remove(&place), keys.remove(&place));
            let (table, column) = place;
            let url = Url::parse(&url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
            let needs_url = format!("--encoder: {table}:{column} needs an http:// or https:// URL");
            let url = url.context(usage(needs_url))?;
            all.push(EncoderSettings { table, column, url, model, key });
        }
        match models.keys().chain(keys.keys()).next() {
            Some((table, column)) => {
                Err(usage(format!("{table}:{column} has a model or a key, but no --encoder"))
                    .into())
            }
            None => Ok(all),
        }
    }
}

fn by_column(
    flag: &str,
    what: &str,
    items: &[String],
) -> anyhow::Result<BTreeMap<(String, String), String>> {
    let mut values = BTreeMap::new();
    for item in items.iter().filter(|item| !item.trim().is_empty()) {
        let (place, value) = parse(item)
            .context(usage(format!("{flag}: expected NAMESPACE.TABLE:COLUMN={what}")))?;
        let twice = usage(format!("{flag}: {}:{} is given twice", place.0, place.1));
        ensure!(values.insert(place, value).is_none(), twice);
    }
    Ok(values)
}

fn parse(item: &str) -> Option<((String, String), String)> {
    let (place, value) = item.split_once('=')?;
    let (table, column) = place.split_once(':')?;
    let (table, column, value) =
        (table.trim().parse::<TableName>().ok()?, column.trim(), value.trim());
    let is_whole = !column.is_empty() && !value.is_empty();
    is_whole.then(|| ((table.to_string(), column.to_owned()), value.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settings(urls: &[&str], keys: &[&str]) -> Result<Vec<EncoderSettings>, String> {
        let owned = |items: &[&str]| items.iter().map(ToString::to_string).collect();
        let flags = EncoderFlags {
            encoder: owned(urls),
            encoder_model: Vec::new(),
            encoder_key: owned(keys),
        };
        flags.settings().map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn a_key_goes_only_to_its_own_encoder() {
        let urls = ["db.t:top=http://a/v1?x=1", " db.t : wrist = https://b "];
        let all = settings(&urls, &["db.t:wrist=hush=="]).unwrap();
        let found: Vec<_> = all.iter().map(|it| (it.url.as_str(), it.key.as_deref())).collect();
        assert_eq!(found, [("http://a/v1?x=1", None), ("https://b/", Some("hush=="))]);
    }

    #[test]
    fn a_mistake_is_named_without_the_secret() {
        for (urls, keys, cause) in [
            (&["http://user:hush@a"][..], &[][..], "expected NAMESPACE.TABLE:COLUMN=URL"),
            (&["db.t:top=hush:8000"], &[], "needs an http:// or https:// URL"),
            (&["db.t:top=http://a", "db.t:top=http://hush"], &[], "given twice"),
            (&["db.t:top=http://a"], &["hush"], "expected NAMESPACE.TABLE:COLUMN=KEY"),
            (&["db.t:top=http://a"], &["db.t:wrist=hush"], "but no --encoder"),
        ] {
            let error = settings(urls, keys).err().unwrap();
            assert!(error.contains(cause) && !error.contains("hush"), "{error}");
        }
    }
}
