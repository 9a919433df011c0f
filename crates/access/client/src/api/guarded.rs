//! Reading a range together with other operations, so that a caller learns what it has read in the same request.

use bytes::Bytes;
use pactfs_types::delegation::Warrant;
use pactfs_types::op::{Answer, Op, StepResult};
use pactfs_types::{Error, Result};
use parking_lot::Mutex;

use super::backend::{Autocommit, Backend};
use super::files::Files;
use crate::data::own_blocks::OwnBlocks;
use crate::data::plane::DataPlane;
use crate::data::range::{FileRange, locate_step};
use crate::link::errors::unexpected;
use crate::txn::login::Login;
use crate::txn::read::{Locator, locate_and_fetch};

struct Guarded<'a> {
    backend: &'a Backend,
    login: &'a Login,
    first: &'a [Op],
    /// To `first`, from the latest time that the range was located.
    answers: Mutex<Vec<Answer>>,
}

impl Files {
    /// Runs `first` in the step that locates `range`, and gives its answers with the bytes of that same snapshot. Those may
    /// be only the start of the range, but are some unless the file ends before it. A transaction must not have written.
    pub async fn read_after(&self, first: &[Op], range: FileRange) -> Result<(Vec<Answer>, Vec<Bytes>)> {
        let login = match &self.0 {
            Backend::Autocommit(Autocommit { login, .. }) => login,
            Backend::Owned(owner, _) => &owner.login,
            Backend::Joined(_) => return Err(Error::invalid("only the owner of a transaction can read this way")),
        };
        let guarded = Guarded { backend: &self.0, login, first, answers: Mutex::default() };
        let portion = locate_and_fetch(&guarded, &[range]).await?.pop().ok_or_else(unexpected)??;
        Ok((guarded.answers.into_inner(), portion.parts))
    }
}

impl Locator for Guarded<'_> {
    fn plane(&self) -> &DataPlane {
        &self.login.plane
    }

    fn warrant(&self) -> Option<&Warrant> {
        self.login.warrant()
    }

    fn own_blocks(&self) -> Option<&OwnBlocks> {
        None
    }

    async fn locate(&self, ranges: Vec<FileRange>) -> Result<Vec<StepResult>> {
        let step = self.first.iter().cloned().chain(ranges.into_iter().flat_map(locate_step)).collect();
        let mut results = self.backend.run(vec![step]).await?;
        if let [Ok(answers)] = &mut results[..] {
            *self.answers.lock() = answers.drain(..answers.len().saturating_sub(1)).collect();
        }
        Ok(results)
    }

    fn met(&self, error: Error) -> Error {
        self.login.met(error)
    }
}
