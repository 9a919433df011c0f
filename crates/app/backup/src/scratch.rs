//! A map that may outgrow memory. It lies in a temporary file with no name.

use anyhow::{Context, Result};
use redb::{Database, ReadableTable, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::stored::objects::{decode, encode};

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("scratch");
const CACHE_BYTES: usize = 256 << 20;

pub struct Scratch {
    /// It is never committed.
    transaction: WriteTransaction,
    _database: Database,
}

impl Scratch {
    pub fn new() -> Result<Self> {
        let file = tempfile::NamedTempFile::new().context("cannot make a temporary file; set TMPDIR")?;
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(file.path())?;
        Ok(Self { transaction: database.begin_write()?, _database: database })
    }

    /// The value that was first given for `key`, unless that is this one.
    pub fn first<T: Serialize + DeserializeOwned>(&self, key: &impl Serialize, value: &T) -> Result<Option<T>> {
        let (mut table, key) = (self.transaction.open_table(TABLE)?, encode(key));
        if let Some(earlier) = table.get(&key[..])? {
            return decode(earlier.value()).map(Some);
        }
        table.insert(&key[..], &encode(value)[..]).context("cannot write to a temporary file; set TMPDIR")?;
        Ok(None)
    }
}
