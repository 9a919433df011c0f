//! Read-only queries: steps that run on one snapshot, in one request, with no transaction to open or commit.
//!
//! A query is linearizable, because its answer waits until the replica has confirmed that no other coordinator had
//! taken over when the query arrived. The other members answer queries too, in `node/member_reads.rs`.

use futures::future::join;
use pactfs_namespace::{ReadView, Transaction};
use pactfs_types::coordinator::{Refusal, Response};
use pactfs_types::delegation::Delegation;
use pactfs_types::op::{Answer, Step};
use pactfs_types::{Error, Identity, Role};
use std::sync::Arc;

use super::begin::PinnedSnapshot;
use super::steps::{StepsRun, check_count, run_briefly};
use crate::admission::Applicant;
use crate::auditor::Requester;
use crate::coordinator::Coordinator;
use crate::reading::has_small_answer;
use crate::rights::rights_of;

impl Coordinator {
    pub(crate) async fn query(
        &self,
        peer: &Identity,
        applicant: Applicant<'_>,
        as_user: Option<Delegation>,
        at: Option<String>,
        steps: Vec<Step>,
    ) -> Result<Response, Refusal> {
        self.check_witnessed()?;
        let user = match rights_of(ReadView::newest(&self.store), peer, as_user.as_ref()) {
            Ok(user) => user,
            Err(refusal) => {
                self.leadership.confirm_for_client().await?;
                return Err(refusal.into());
            }
        };
        self.revocations.check_user(&user)?;
        check_count(&steps)?;
        let has_small_answer = has_small_answer(&steps);
        let mut permit = match has_small_answer {
            true => None,
            false => Some(self.gate.admit_read(applicant, &user.name).await?),
        };
        let pin = self.pin(at.as_deref(), &user);
        let confirming = self.leadership.confirm_for_client();
        let running = async {
            let PinnedSnapshot { pin, rechecks_rights } = pin?;
            let mut transaction = Transaction::for_query(Arc::new(user), pin.snapshot.clone())
                .rechecking_rights(rechecks_rights)
                .with_handle_key(self.config.key.clone());
            let _present = self.pin_present(&mut transaction);
            let mut results = run_briefly(&mut transaction, &steps, true);
            drop(permit.take());
            if results.len() < steps.len() {
                StepsRun { transaction, results, .. } =
                    Box::pin(self.run_rest(transaction, steps.into(), true, results)).await;
            }
            self.auditor.note_steps(Requester { peer, txn: None, snapshot: at.as_deref() }, &mut transaction);
            Ok::<_, Error>(results)
        };
        // Others run afterwards, so that requests which wait to be confirmed hold no large answers meanwhile.
        let (confirmed, results) =
            if has_small_answer { join(confirming, running).await } else { (confirming.await, running.await) };
        confirmed?;
        let mut results = results?;
        // The snapshot stays whole in our store only for as long as we are not deposed.
        if self.leadership.is_deposed() {
            return Err(Refusal::NotCoordinator);
        }
        self.add_tickets(peer, &mut results);
        if matches!(peer.role, Role::User | Role::Admin)
            && let [Ok(answers)] = &mut results[..]
            && let [Answer::Located(located)] = &mut answers[..]
            && let [block] = &located.blocks[..]
            && block.fragments.is_empty()
        {
            located.holders = self.block_manager.describe(&block.datanodes);
        }
        Ok(Response::Results(results))
    }
}
