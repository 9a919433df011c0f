#![allow(unused)]
pub mod cluster {
    use pactfs_host::*;
    use pactfs_types::{coordinator::*, *};
    use std::sync::Arc;
    pub struct Cluster {
        pub host: Host,
    }
    pub fn unexpected() -> Error {
        todo!()
    }
    impl Cluster {
        pub fn new(_: Host, _: Arc<dyn Network>, _: &config::Roster, _: crate::Options) -> Arc<Self> {
            todo!()
        }
        pub async fn ask(&self, _: &Request) -> Result<Response> {
            todo!()
        }
        pub async fn ask_outcome(&self, _: &Request) -> Result<Outcome> {
            todo!()
        }
        pub async fn ask_each_namenode(&self, _: &Request) -> Vec<Result<Response>> {
            todo!()
        }
        pub async fn status(&self) -> Result<Status> {
            todo!()
        }
    }
}
pub mod session {
    use super::cluster::Cluster;
    use crate::Transaction;
    use pactfs_types::*;
    use std::sync::Arc;
    pub struct Account {
        pub cluster: Arc<Cluster>,
        pub user: Option<User>,
    }
    pub struct Session {
        pub layout: config::Layout,
    }
    impl Account {
        pub fn new(_: Arc<Cluster>, _: Option<User>) -> Arc<Self> {
            todo!()
        }
        pub async fn begin(&self, _: Option<String>) -> Result<Transaction> {
            todo!()
        }
        pub async fn session(&self) -> Result<Arc<Session>> {
            todo!()
        }
        pub async fn close(&self) {}
        pub async fn transact<T, F: Future<Output = Result<T>>>(
            &self,
            _: Option<String>,
            mut w: impl FnMut(Transaction) -> F,
        ) -> Result<T> {
            w(Transaction::new(todo!())).await
        }
    }
}
pub mod driver {
    use super::session::*;
    use crate::backend::Edit;
    use pactfs_types::{op::*, *};
    use std::sync::Arc;
    pub struct Driver {
        pub id: TxnId,
        pub account: Arc<Account>,
        pub session: Arc<Session>,
    }
    impl Driver {
        pub fn abandon(&self) {}
        pub async fn commit(&self, _: Edit) -> Result<()> {
            todo!()
        }
        pub async fn apply(&self, _: Edit) -> Result<()> {
            todo!()
        }
        pub async fn flush(&self) -> Result<()> {
            todo!()
        }
        pub async fn ended(&self) -> Result<()> {
            todo!()
        }
        pub async fn abort(&self) -> Result<coordinator::Outcome> {
            todo!()
        }
        pub async fn run(&self, _: Vec<Step>) -> Result<Vec<StepResult>> {
            todo!()
        }
        pub async fn store(&self, _: bytes::Bytes, _: Option<u8>) -> Result<Piece> {
            todo!()
        }
    }
}
pub mod join {
    use crate::backend::Edit;
    use pactfs_types::{op::*, *};
    use std::path::Path;
    /// Serves participants until it is dropped.
    pub struct Sharing;
    impl Sharing {
        pub(crate) fn start(_: crate::Transaction, _: &Path) -> Result<Self> {
            todo!()
        }
    }
    #[derive(Clone)]
    pub struct Participant;
    pub struct Description {
        pub txn: TxnId,
        pub block_bytes: u32,
    }
    impl Participant {
        pub fn new(_: &Path) -> Self {
            Self
        }
        pub fn at(&self, _: &str) -> Self {
            Self
        }
        pub async fn describe(&self) -> Result<Description> {
            todo!()
        }
        pub async fn apply(&self, _: Edit) -> Result<()> {
            todo!()
        }
        pub async fn flush(&self) -> Result<()> {
            todo!()
        }
        pub async fn run(&self, _: Vec<Step>) -> Result<Vec<StepResult>> {
            todo!()
        }
        pub async fn store(&self, _: bytes::Bytes, _: Option<u8>) -> Result<Piece> {
            todo!()
        }
    }
}
pub mod read {
    use crate::{FileRange, backend::*};
    use bytes::Bytes;
    use pactfs_types::*;
    pub fn concatenate(_: Vec<Bytes>) -> Bytes {
        todo!()
    }
    pub async fn whole(_: &Backend, _: &[FileRange]) -> Result<Vec<Result<Vec<Bytes>>>> {
        todo!()
    }
    pub async fn unpinned(_: &View, _: &[FileRange], _: u64) -> Result<Option<Vec<Result<Vec<Bytes>>>>> {
        todo!()
    }
}
