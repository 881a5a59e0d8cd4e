//! The choices about commits that wait for an index's upgrade.
//!
//! Nothing can be decided in the registry until then, since an earlier release's indexers may be working on it.

use lakepin_lake::FileLook;

use crate::error::Result;
use crate::storage::store::IndexStore;
use crate::stored::consent::Consent;
use crate::stored::encoding::json;

/// Each with the address at which it was made, oldest first.
type Choices = Vec<(String, Consent)>;

impl IndexStore {
    /// The last one that was made at an address which `counts`.
    pub(crate) async fn waiting_choice(
        &self,
        counts: impl Fn(&str) -> bool,
    ) -> Result<Option<Consent>> {
        let last = self.choices().await?.into_iter().rfind(|(address, _)| counts(address));
        Ok(last.map(|(_, consent)| consent))
    }

    pub(crate) async fn add_choice(&self, address: &str, consent: Consent) -> Result<()> {
        let mut choices = self.choices().await?;
        choices.push((address.to_owned(), consent));
        Ok(self.storage().put(&self.file_of_choices(), json(&choices).into()).await?)
    }

    pub(crate) async fn forget_choices(&self) -> Result<()> {
        Ok(self.storage().delete(&self.file_of_choices()).await?)
    }

    /// A damaged file holds none, so the operator is asked again.
    async fn choices(&self) -> Result<Choices> {
        Ok(match self.storage().get_if_changed(&self.file_of_choices(), None).await? {
            FileLook::Changed(bytes, _) => serde_json::from_slice(&bytes).unwrap_or_default(),
            _ => Choices::new(),
        })
    }

    fn file_of_choices(&self) -> String {
        format!("{}/commits.json", self.location())
    }
}
