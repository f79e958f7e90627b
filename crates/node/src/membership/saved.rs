//! What a store keeps of the cluster in its data folder, so that it can start while the control group is down.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use tidewell_control::{Allegiance, Atlas, AtlasError, VERSIONS};
use tidewell_model::NodeId;
use tidewell_model::version::Version;
use tidewell_replica::disk::{DataFolder, Disk, OpenError};

const MAP_FILE: &str = "map";

#[derive(Clone)]
pub(crate) struct Saved(pub Arc<DataFolder>);

impl Saved {
    pub fn lock(data: &Path, store: &str) -> Result<Self> {
        Ok(Self(DataFolder::lock(data, store)?.supporting(VERSIONS)?.into()))
    }

    fn map_file(&self) -> PathBuf {
        self.0.path().join(MAP_FILE)
    }

    /// An empty one if the file is missing or damaged, since other nodes refill it.
    pub fn map(&self) -> Result<Atlas> {
        let file = self.map_file();
        let context = || format!("cannot read {}", file.display());
        let bytes = match self.0.read_file(MAP_FILE) {
            Err(OpenError::Corrupt(cause)) => {
                tracing::warn!("ignoring {}: {cause}", file.display());
                None
            }
            read => read.with_context(context)?,
        };
        let Some(bytes) = bytes else { return Ok(Atlas::default()) };
        match Atlas::from_bytes(&bytes) {
            Err(error @ AtlasError::WrongChecksum) => {
                tracing::warn!("ignoring {}: {error}", file.display());
                Ok(Atlas::default())
            }
            atlas => atlas.with_context(context),
        }
    }

    /// The whole disk may then be failing for a while, which is no reason to give anything up.
    pub fn is_map_unreadable(&self) -> bool {
        self.0.read_file(MAP_FILE).is_err()
    }

    /// The map has all that a damaged or missing label had, so that costs no data.
    pub fn mend_label_from_map(&self, store: NodeId) -> Result<()> {
        if self.0.has_lost_our_label()? && self.map()?.node(store).is_some() {
            self.0.mend_label()?;
        }
        Ok(())
    }

    /// Whether it has a group that no other store could give back.
    pub fn has_an_only_copy(&self, store: NodeId) -> Result<bool> {
        let map = self.map()?;
        if map.control().is_empty() {
            return Ok(Disk::has_an_only_copy(&self.0, store));
        }
        Ok(map
            .routes()
            .map(|route| &route.replicas[..])
            .chain([map.control()])
            .any(|members| members == [store]))
    }

    pub fn allegiance(&self) -> Result<Allegiance> {
        let line = self.0.allegiance()?;
        Ok(line.as_deref().map(serde_json::from_str).transpose()?.unwrap_or_default())
    }

    pub fn write_allegiance(&self, allegiance: &Allegiance) -> Result<()> {
        if self.allegiance()? != *allegiance {
            self.0
                .set_allegiance(&serde_json::to_string(allegiance)?)
                .context("cannot write the folder's label")?;
        }
        Ok(())
    }

    pub fn write_version(&self, version: Version) -> Result<()> {
        self.0.raise_format_to(version).context("cannot write the folder's label")
    }

    pub fn write_map(&self, bytes: &[u8]) -> Result<()> {
        self.0.replace(MAP_FILE, bytes).with_context(|| format!("cannot write {}", self.map_file().display()))
    }
}
