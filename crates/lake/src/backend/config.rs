//! The settings of a catalog, which are also its flags.

use lakepin_storage::aws::Aws;

use super::OwnLocks;
use super::sql::Uri;
use crate::{Properties, Readers, Storage};

/// The parameters of a PostgreSQL URI, and the variables, that choose a database or a schema.
const POSTGRES_CHOICES: [&str; 6] = ["host", "hostaddr", "port", "dbname", "user", "options"];
const POSTGRES_VARIABLES: [&str; 6] =
    ["PGHOST", "PGHOSTADDR", "PGPORT", "PGDATABASE", "PGUSER", "PGOPTIONS"];

/// How to reach a catalog.
#[derive(Clone, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct CatalogConfig {
    /// The catalog: sqlite:///relative, sqlite:////absolute, postgres://…, http(s)://…, glue:// or
    /// thrift://host:port
    #[arg(
        id = "catalog",
        long,
        env = "LAKEPIN_CATALOG",
        value_name = "URI",
        hide_env_values = true
    )]
    pub uri: String,
    /// The catalog's name within a SQL database
    #[arg(
        id = "catalog-name",
        long,
        env = "LAKEPIN_CATALOG_NAME",
        value_name = "NAME",
        default_value = "default"
    )]
    pub name: String,
    /// A REST catalog's bearer token
    #[arg(
        id = "catalog-token",
        long,
        env = "LAKEPIN_CATALOG_TOKEN",
        value_name = "TOKEN",
        hide_env_values = true
    )]
    pub token: Option<String>,
    /// A REST catalog's OAuth2 client
    #[arg(
        id = "catalog-credential",
        long,
        env = "LAKEPIN_CATALOG_CREDENTIAL",
        value_name = "ID:SECRET",
        hide_env_values = true
    )]
    pub credential: Option<String>,
    /// The warehouse to ask a REST catalog for, or where another catalog puts new tables
    #[arg(id = "warehouse", long, env = "LAKEPIN_WAREHOUSE", value_name = "NAME")]
    pub warehouse: Option<String>,
    /// More settings by PyIceberg's names, such as s3.endpoint, oauth2-server-uri, scope or header.NAME
    #[arg(
        id = "catalog-property",
        long,
        env = "LAKEPIN_CATALOG_PROPERTY",
        value_name = "KEY=VALUE,…",
        hide_env_values = true
    )]
    #[arg(value_delimiter = ',', value_parser = key_and_value)]
    pub properties: Vec<(String, String)>,
    /// The folder under which indexes are kept [default: _lakepin, beside each table's folder].
    /// Unless lakepin may commit to the table, give every process the same
    #[arg(id = "index-location", long, env = "LAKEPIN_INDEX_LOCATION", value_name = "URI")]
    pub index_location: Option<String>,
    /// Folders in which every table may have files, beside those that its index accepts [default: none]
    #[arg(id = "allow-location", long, env = "LAKEPIN_ALLOW_LOCATION", value_name = "URI,…")]
    #[arg(value_delimiter = ',')]
    pub allowed_locations: Vec<String>,
    /// Given where tables have different readers, so that none may use the files of another.
    #[arg(skip)]
    pub readers: Option<Readers>,
    /// Whether to create a SQL catalog that does not exist, as a writer would.
    #[arg(skip)]
    pub create: bool,
    /// Whether a user has asked for each commit, unlike an indexer's. It may then take the risks that
    /// an engine's commit takes.
    #[arg(skip)]
    pub is_command: bool,
    /// Whether this process runs until it is stopped.
    #[arg(skip)]
    pub is_service: bool,
    /// A program that runs [`hold_lock`](crate::hold_lock) when it is given [`HOLD_LOCK`](crate::HOLD_LOCK),
    /// and [`run_statements`](crate::run_statements) for [`RUN_STATEMENTS`](crate::RUN_STATEMENTS).
    /// Without one, this process holds a SQLite catalog's lock itself.
    #[arg(skip)]
    pub lock_holder: Option<std::path::PathBuf>,
    /// Shared by all that connect with these settings.
    #[arg(skip)]
    pub own_locks: OwnLocks,
}

impl CatalogConfig {
    /// The catalog at `uri`, with every other setting at its default.
    pub fn new(uri: impl Into<String>) -> Self {
        Self { uri: uri.into(), ..Self::default() }
    }

    /// Whether the catalog keeps the locks of a process that has ended.
    pub fn keeps_locks(&self) -> bool {
        self.uri.starts_with("thrift")
    }

    /// Two hashes: of the server's address, and of all else that chooses a catalog there.
    pub(crate) fn fingerprint(&self) -> String {
        let uri = Uri::parse(&self.uri);
        let (login, address) = uri.address.rsplit_once('@').unwrap_or(("", uri.address));
        // Only a REST catalog is chosen by the warehouse.
        let warehouse = self.warehouse.as_deref().filter(|_| self.uri.starts_with("http"));
        let name = if self.name.is_empty() { "default" } else { &self.name };
        let server = [address.trim_end_matches('/'), name, warehouse.unwrap_or_default()];
        let hash = |parts: String| xxhash_rust::xxh3::xxh3_64(parts.as_bytes());
        let choices = self.choices(login, &uri);
        format!("{:016x}-{:016x}", hash(server.join("\n")), hash(choices.join("\n")))
    }

    /// What makes one address lead to different catalogs. It holds no secret.
    fn choices(&self, login: &str, uri: &Uri) -> Vec<String> {
        let properties = self.properties();
        let choices: Vec<Option<String>> = match self.uri.split([':', '+']).next() {
            Some("sqlite") => {
                let file = uri.sqlite_file().and_then(|file| std::path::absolute(file).ok());
                vec![file.map(|file| file.to_string_lossy().into_owned())]
            }
            Some("postgres" | "postgresql") => {
                // The user chooses the default database and schema.
                let user = login.split(':').next().unwrap_or_default();
                let is_choice = |pair: &&str| {
                    POSTGRES_CHOICES.iter().any(|key| pair.split(['=', '[']).next() == Some(key))
                };
                let given = [user].into_iter().chain(uri.query.split('&').filter(is_choice));
                let variables = POSTGRES_VARIABLES.map(|name| std::env::var(name).ok());
                given.map(|it| Some(it.to_owned())).chain(variables).collect()
            }
            Some("glue") => {
                let aws = Aws::new(&properties, "glue").ok();
                let region = aws.as_ref().map(|aws| aws.region().to_owned());
                let endpoint = aws.and_then(|aws| aws.endpoint("Glue"));
                let endpoint = properties.get("glue.endpoint").cloned().or(endpoint);
                vec![region, endpoint, properties.get("glue.id").cloned()]
            }
            _ => vec![properties.get("prefix").cloned()],
        };
        choices.into_iter().map(Option::unwrap_or_default).collect()
    }

    /// Has only the operator's own settings and credentials.
    pub(crate) fn storage(&self) -> Storage {
        Storage::default().with_properties(&self.properties())
    }

    pub(crate) fn properties(&self) -> Properties {
        self.properties.iter().cloned().collect()
    }
}

fn key_and_value(setting: &str) -> std::result::Result<(String, String), &'static str> {
    let (key, value) = setting.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

/// Shows only what cannot hold a secret.
impl std::fmt::Debug for CatalogConfig {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("CatalogConfig").field("name", &self.name).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_that_choose_another_catalog_change_the_fingerprint() {
        let of = |uri: &str| CatalogConfig::new(uri).fingerprint();
        let glue = |region: &str| {
            let properties = vec![("glue.region".to_owned(), region.to_owned())];
            CatalogConfig { properties, ..CatalogConfig::new("glue://") }.fingerprint()
        };
        let usual = of("postgres://prod:secret@db/lake");
        assert_eq!(
            usual, "5f3db4a394c8a3c6-da81f9520ffc37cb",
            "indexes have stored it since format 4"
        );
        assert_eq!(usual, of("postgresql://prod:new@db/lake?sslmode=require&password=newer"));
        assert_eq!(usual, of("postgres://prod:a?b/c#d@db/lake"));
        assert_ne!(usual, of("postgres://staging:secret@db/lake"));
        assert_ne!(usual, of("postgres://prod:secret@db/lake?options=-csearch_path%3Dstaging"));
        assert_ne!(glue("us-east-1"), glue("us-west-2"));
    }
}
