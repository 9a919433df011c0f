//! The simplest engine that keeps the contract: a map in memory, saved whole in one checksummed file.
//!
//! It has no threads and reaches the disk only through [`Disk`], so the simulator can crash it anywhere.
//! Each write costs in proportion to the whole map.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_host::{Disk, replace_file};

use super::{Engine, EngineEntries, EngineSnapshot, EngineWrite, KeyRange, Opened};
use crate::version::{Key, Value};

const FILE: &str = "store.image";

type Map = BTreeMap<Bytes, Bytes>;

pub struct ImageEngine {
    map: Arc<Map>,
    disk: Option<Arc<dyn Disk>>,
    /// A successor saves nothing until it succeeds.
    is_successor: bool,
}

impl ImageEngine {
    pub fn in_memory() -> Opened {
        Opened { engine: Box::new(Self { map: Arc::default(), disk: None, is_successor: false }), was_damaged: false }
    }

    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Opened> {
        let map = match disk.open(FILE) {
            Ok(file) => decode(&file.read_all()?),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Some(Map::new()),
            Err(error) => return Err(error),
        };
        // The last process may have died between renaming the image and syncing its name.
        disk.sync_folder("")?;
        let was_damaged = map.is_none();
        let engine = Self { map: Arc::new(map.unwrap_or_default()), disk: Some(disk), is_successor: false };
        if was_damaged {
            engine.save(&engine.map)?;
        }
        Ok(Opened { engine: Box::new(engine), was_damaged })
    }

    /// A crash leaves the old image or the new.
    fn save(&self, map: &Map) -> io::Result<()> {
        let Some(disk) = &self.disk else { return Ok(()) };
        let mut image = postcard::to_stdvec(map).map_err(io::Error::other)?;
        image.extend(crc32fast::hash(&image).to_le_bytes());
        replace_file(&**disk, FILE, &image)
    }
}

fn decode(image: &[u8]) -> Option<Map> {
    let (content, checksum) = image.split_last_chunk()?;
    (crc32fast::hash(content) == u32::from_le_bytes(*checksum)).then(|| postcard::from_bytes(content).ok())?
}

impl Engine for ImageEngine {
    fn snapshot(&self) -> Arc<dyn EngineSnapshot> {
        self.map.clone()
    }

    fn write(&mut self, edits: &[EngineWrite]) -> io::Result<()> {
        let mut map = Map::clone(&self.map);
        for EngineWrite { key, value } in edits {
            match value {
                Some(value) => map.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)),
                None => map.remove(&key[..]),
            };
        }
        if !self.is_successor {
            self.save(&map)?;
        }
        self.map = Arc::new(map);
        Ok(())
    }

    fn successor(&mut self) -> io::Result<Box<dyn Engine>> {
        Ok(Box::new(Self { map: Arc::default(), disk: self.disk.clone(), is_successor: true }))
    }

    fn succeed(&mut self) -> io::Result<()> {
        self.is_successor = false;
        self.save(&self.map)
    }
}

impl EngineSnapshot for Map {
    fn get(&self, key: &[u8]) -> io::Result<Option<Value>> {
        Ok(Map::get(self, key).map(|value| Value::from_slice(value)))
    }

    fn scan(&self, span: KeyRange) -> EngineEntries<'_> {
        span.orient(
            self.range::<[u8], _>(span.bounds())
                .map(|(key, value)| Ok((Key::from_slice(key), Value::from_slice(value)))),
        )
    }

    /// The whole image is checked as it is opened, so there is no rot left to find later.
    fn condemn(&self) {}
}
