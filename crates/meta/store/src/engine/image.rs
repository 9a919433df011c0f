//! The simplest engine that keeps the contract: a map in memory, saved whole in one checksummed file.
//!
//! It has no threads and reaches the disk only through [`Disk`], so the simulator can crash it anywhere.
//! Each write costs in proportion to the whole map.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use pactfs_host::{Disk, replace_file};

use super::{
    Engine, EngineEntries, EngineSnapshot, EngineWrite, FrozenEngine, KeyRange, Opened, SuccessorFile, damage,
};
use crate::version::{Key, Value};

const FILE: &str = "store.image";

type Map = BTreeMap<Key, Value>;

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
        replace_file(&**disk, FILE, &encode(map))
    }
}

fn encode(map: &Map) -> Vec<u8> {
    let mut image = postcard::to_stdvec(map).expect("writing to a vector cannot fail");
    image.extend(crc32fast::hash(&image).to_le_bytes());
    image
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
                Some(value) => map.insert(key.clone(), value.clone()),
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

    fn freeze(&mut self) -> io::Result<Box<dyn FrozenEngine>> {
        Ok(Box::new(FrozenImage { image: encode(&self.map), map: self.map.clone() }))
    }

    fn successor_file(&mut self) -> io::Result<Box<dyn SuccessorFile>> {
        Ok(Box::new(SuccessorImage { image: Vec::new(), disk: self.disk.clone() }))
    }
}

struct FrozenImage {
    map: Arc<Map>,
    image: Vec<u8>,
}

impl FrozenEngine for FrozenImage {
    fn snapshot(&self) -> Arc<dyn EngineSnapshot> {
        self.map.clone()
    }

    fn read(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let rest = self.image.get(offset as usize..).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(rest[..bytes.min(rest.len())].to_vec())
    }

    fn vouch(&self) {}
}

struct SuccessorImage {
    image: Vec<u8>,
    disk: Option<Arc<dyn Disk>>,
}

impl SuccessorFile for SuccessorImage {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.image.resize(offset as usize, 0);
        self.image.extend_from_slice(data);
        Ok(())
    }

    fn open(mut self: Box<Self>, size: u64) -> io::Result<Box<dyn Engine>> {
        self.image.resize(size as usize, 0);
        let map = decode(&self.image).ok_or_else(|| damage("the image fails its checksum"))?;
        Ok(Box::new(ImageEngine { map: Arc::new(map), disk: self.disk, is_successor: true }))
    }
}

impl EngineSnapshot for Map {
    fn get(&self, key: &[u8]) -> io::Result<Option<Value>> {
        Ok(Map::get(self, key).cloned())
    }

    fn scan(&self, span: KeyRange) -> EngineEntries<'_> {
        span.orient(self.range::<[u8], _>(span.bounds()).map(|(key, value)| Ok((key.clone(), value.clone()))))
    }

    /// The whole image is checked as it is opened, so there is no rot left to find later.
    fn condemn(&self) {}
}
