//! Reading and writing documents.

use std::vec;

use tidewell_model::limits::{DOC_BYTES, DOC_ID_BYTES, RUN_READS, RUN_WRITES};
use tidewell_model::run::ListQuery;
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, EventErrorCode, HashMap, HashSet, Json, Text};

use super::{Refusal, Run, put_json, within};
use crate::abi::Tag;
use crate::mailbox::{self, Question};
use crate::value::{Arguments, Bound, Reply};

#[derive(Default)]
pub struct Documents {
    read: HashSet<DocId>,
    /// The size of each document's last write, which is the only one that counts as output.
    written: HashMap<DocId, usize>,
    /// The guest takes an answer one value at a time, so that only its own memory grows with it.
    answered: vec::IntoIter<(DocId, Option<DerivedValue>)>,
}

impl Documents {
    pub fn next_id(&self, reply: &mut Reply<'_>) {
        if let Some((id, _)) = self.answered.as_slice().first() {
            reply.string(id);
        }
    }

    fn id_to_read(&mut self, args: &mut Arguments<'_>) -> Result<DocId, Refusal> {
        let id = DocId::new(&args.string("a document id")?)?;
        self.read.insert(id.clone());
        within(self.read.len(), RUN_READS, "documents read")?;
        Ok(id)
    }
}

impl Run {
    pub(super) async fn get(
        &mut self,
        args: &mut Arguments<'_>,
        reply: &mut Reply<'_>,
    ) -> Result<(), Refusal> {
        let id = self.documents.id_to_read(args)?;
        self.ask(Question::Get(id)).await;
        self.next_value(reply)
    }

    pub(super) async fn get_many(
        &mut self,
        args: &mut Arguments<'_>,
        reply: &mut Reply<'_>,
    ) -> Result<(), Refusal> {
        let mut count = 0;
        let ids = args.array("the ids of ctx.getMany", |args| {
            count += 1;
            within(count, RUN_READS, "documents read")?;
            self.documents.id_to_read(args)
        })?;
        self.ask(Question::GetMany(ids)).await;
        reply.int(count as i32);
        Ok(())
    }

    pub(super) async fn list(
        &mut self,
        args: &mut Arguments<'_>,
        reply: &mut Reply<'_>,
    ) -> Result<(), Refusal> {
        let prefix = id_part(args, "the prefix of ctx.list")?;
        let after = args.optional(|args| id_part(args, "`after`"))?;
        // One more than a run may read is enough to fail it, and spares the host the rest.
        let most = RUN_READS as u32 + 1;
        let limit =
            args.optional(|args| args.amount("`limit`"))?.map_or(most, |limit| most.min(limit as u32));
        if limit == 0 {
            reply.int(0);
            return Ok(());
        }
        let query = ListQuery { prefix, after, limit: Some(limit), reverse: args.skip(Tag::True) };
        self.ask(Question::List(query)).await;
        let Documents { read, answered, .. } = &mut self.documents;
        read.extend(answered.as_slice().iter().map(|(id, _)| id.clone()));
        reply.int(answered.len() as i32);
        within(read.len(), RUN_READS, "documents read")
    }

    pub(super) fn next_value(&mut self, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        match self.documents.answered.next() {
            None | Some((_, None)) => Ok(()),
            Some((_, Some(Ok(value)))) => put_json(reply, value, &mut self.views),
            Some((_, Some(Err(error)))) if error.code == EventErrorCode::LoadFailed => {
                Err(Refusal::Fail(error))
            }
            Some((id, Some(Err(error)))) => Err(Refusal::Raise(Json::of(
                &serde_json::json!({ "message": error.message, "code": error.code, "id": id }),
            ))),
        }
    }

    async fn ask(&mut self, question: Question) {
        self.mailbox.lock().held_bytes = self.output_bytes + self.views.held_bytes();
        self.documents.answered = mailbox::ask(&self.mailbox, question).await.into_iter();
    }

    pub(super) fn set(&mut self, args: &mut Arguments<'_>) -> Result<(), Refusal> {
        self.job.event("ctx.set")?;
        let id = DocId::writable(&args.string("a document id")?)?;
        let Some(value) = args
            .json(Bound { what: &format_args!("the document {id:?}"), max_bytes: DOC_BYTES }, &self.views)?
        else {
            let message = format!("the document {id:?} cannot be set to undefined; ctx.delete removes one");
            return Err(Refusal::fail(EventErrorCode::InvalidValue, message));
        };
        self.write(id, Some(value))
    }

    pub(super) fn delete(&mut self, args: &mut Arguments<'_>) -> Result<(), Refusal> {
        self.job.event("ctx.delete")?;
        let id = DocId::writable(&args.string("a document id")?)?;
        self.write(id, None)
    }

    fn write(&mut self, id: DocId, value: Option<Json>) -> Result<(), Refusal> {
        let bytes = id.len() + value.as_ref().map_or(0, Json::byte_len);
        self.output_bytes -= self.documents.written.insert(id.clone(), bytes).unwrap_or(0);
        within(self.documents.written.len(), RUN_WRITES, "documents written")?;
        self.add_output(bytes)?;
        self.mailbox.lock().writes.push((id, value));
        Ok(())
    }
}

fn id_part(args: &mut Arguments<'_>, what: &str) -> Result<Text, Refusal> {
    let text = args.string(what)?;
    if text.len() > DOC_ID_BYTES {
        return Err(Refusal::Misuse(format!("{what} must be at most {DOC_ID_BYTES} bytes long")));
    }
    Ok(text.into())
}
