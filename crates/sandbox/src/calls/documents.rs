//! Reading and writing documents.

use smallvec::SmallVec;
use tidewell_model::bounds::Access;
use tidewell_model::ids::excerpt;
use tidewell_model::index::{Ask, IndexQuery, Key, Page};
use tidewell_model::limits::{DOC_BYTES, DOC_ID_BYTES, RUN_READS, RUN_WRITES};
use tidewell_model::prefetch::prefetch;
use tidewell_model::run::ListQuery;
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, EventErrorCode, HashMap, HashSet, Json, Text};

use super::{Refusal, Run, malformed, put_json, within};
use crate::abi::Tag;
use crate::mailbox::{Answer, Question};
use crate::value::{Arguments, Bound, Listed, Reply};

/// How many reads are noted before they are told apart, which only a run near the limit needs.
const UNSORTED_READS: usize = 256;
/// How far ahead of the document that is being parsed the next are fetched.
const FETCH_AHEAD: usize = 2;

#[derive(Default)]
pub struct Documents {
    read: HashSet<DocId>,
    read_lately: SmallVec<[DocId; 4]>,
    /// The size of each document's last write, which is the only one that counts as output.
    written: HashMap<DocId, usize>,
    /// An answer of many documents, and how many of them the guest has.
    answer: Answer,
    sent: usize,
    shows_ids: bool,
    /// The first derived value or index that has given the run an error.
    pub failed: Option<DocId>,
}

impl Documents {
    fn id_to_read(&mut self, args: &mut Arguments<'_>) -> Result<DocId, Refusal> {
        let id = DocId::new(&args.string("a document id")?)?;
        self.count_read(&id).map(|()| id)
    }

    fn count_read(&mut self, id: &DocId) -> Result<(), Refusal> {
        self.read_lately.push(id.clone());
        if self.read_lately.len() > UNSORTED_READS.min(RUN_READS - self.read.len().min(RUN_READS)) {
            self.read.extend(self.read_lately.drain(..));
        }
        within(self.read.len(), RUN_READS, "documents read")
    }
}

impl Run {
    pub(super) fn get(&mut self, args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        let id = self.documents.id_to_read(args)?;
        match self.ask(Question::Get(id))?.as_slice() {
            [(id, Some(value))] => put_json(reply, or_raise(id, value)?, &mut self.views),
            _ => Ok(()),
        }
    }

    pub(super) fn get_many(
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
        let answer = self.ask(Question::GetMany(ids))?;
        self.send_many(answer, false, reply)
    }

    pub(super) fn list(&mut self, args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        let prefix = id_part(args, "the prefix of ctx.list")?;
        let after = args.optional(|args| id_part(args, "`after`"))?;
        let limit = limit_of(args)?;
        if limit == 0 {
            reply.array(0);
            return Ok(());
        }
        let query = ListQuery { prefix, after, limit: Some(limit), reverse: args.skip(Tag::True) };
        let answer = self.ask(Question::List(query))?;
        answer.iter().try_for_each(|(id, _)| self.documents.count_read(id))?;
        self.send_many(answer, true, reply)
    }

    pub(super) fn ask_index(
        &mut self,
        args: &mut Arguments<'_>,
        reply: &mut Reply<'_>,
    ) -> Result<(), Refusal> {
        let name = args.string("the name of an index")?;
        let Some(spec) = self.job.code.manifest.indexes.iter().find(|spec| spec.name.as_str() == name) else {
            return Err(Refusal::Misuse(format!("the program has no index {:?}", excerpt(&name))));
        };
        let key = |args: &mut Arguments<'_>| {
            let key = args.json(Bound { what: &"a key", max_bytes: DOC_BYTES }, &self.views)?;
            key.map(|key| Key::parse(key.as_bytes()).map_err(Refusal::Misuse)).transpose()
        };
        let prefix = key(args)?.unwrap_or_default();
        let cursor = |args: &mut Arguments<'_>, what: &str| {
            let (key, id) = (key(args)?, args.optional(|args| Ok(DocId::new(&args.string(what)?)?))?);
            Ok::<_, Refusal>(key.map(|key| (key, id)))
        };
        let ask = if args.skip(Tag::True) {
            Ask::List(Page {
                starts_with: args.optional(|args| id_part(args, "`startsWith`"))?,
                after: cursor(args, "the id of `after`")?,
                through: cursor(args, "the id of `through`")?,
                limit: limit_of(args)?,
                reverse: args.skip(Tag::True),
            })
        } else {
            Ask::Totals
        };
        let query = IndexQuery { index: DocId::index(&self.job.program, &spec.name), prefix, ask };
        let answer = self.ask(Question::Index(Box::new(query)))?;
        let [(id, Some(value))] = answer.as_slice() else { unreachable!("an index answers") };
        put_json(reply, or_raise(id, value)?, &mut self.views)
    }

    fn ask(&mut self, question: Question) -> Result<Answer, Refusal> {
        match &question {
            Question::Get(id) => self.job.permit([Access::Read(id)]),
            Question::GetMany(ids) => self.job.permit(ids.iter().map(|id| Access::Read(id))),
            Question::List(query) => self.job.permit([Access::Read(&query.prefix)]),
            Question::Index(query) => self.job.permit([Access::Read(&query.index)]),
        }?;
        let mut letters = self.mailbox.lock();
        letters.held_bytes = self.output_bytes + self.views.held_bytes();
        let mut answer = letters.ask(question).map_err(|_| Refusal::Blocked)?;
        self.job.hide_errors_of_others(&mut answer);
        if let Some((id, _)) = answer.iter().find(|(_, value)| matches!(value, Some(Err(_)))) {
            self.documents.failed.get_or_insert_with(|| id.clone());
        }
        Ok(answer)
    }

    fn send_many(&mut self, answer: Answer, shows_ids: bool, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        for (id, value) in &answer {
            value.as_ref().map(|value| or_raise(id, value)).transpose()?;
        }
        let documents = &mut self.documents;
        (documents.answer, documents.sent, documents.shows_ids) = (answer, 0, shows_ids);
        self.next_part(reply)
    }

    pub(super) fn next_part(&mut self, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        let Documents { answer, sent, shows_ids, .. } = &mut self.documents;
        let text_at = |at: usize| Some(answer.get(at)?.1.as_ref()?.as_ref().ok()?.shared_bytes());
        let rest = (*sent..answer.len()).map(|at| {
            text_at(at + FETCH_AHEAD).into_iter().for_each(|text| prefetch(&**text));
            Listed { id: shows_ids.then(|| answer[at].0.as_str()), text: text_at(at) }
        });
        *sent = reply.part(*sent, rest, &mut self.views).ok_or_else(malformed)?;
        if *sent == answer.len() {
            (*answer, *sent) = Default::default();
        }
        Ok(())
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
        self.job.permit([Access::Write(&id)])?;
        let bytes = id.len() + value.as_ref().map_or(0, Json::byte_len);
        self.output_bytes -= self.documents.written.insert(id.clone(), bytes).unwrap_or(0);
        within(self.documents.written.len(), RUN_WRITES, "documents written")?;
        self.add_output(bytes)?;
        self.mailbox.lock().host().write(id, value);
        Ok(())
    }
}

/// A derived value's error is raised in the program that reads it.
fn or_raise<'a>(id: &DocId, value: &'a DerivedValue) -> Result<&'a Json, Refusal> {
    value.as_ref().map_err(|error| match error.code {
        EventErrorCode::LoadFailed => Refusal::Fail(error.clone()),
        code => {
            Refusal::Raise(Json::of(&serde_json::json!({ "message": error.message, "code": code, "id": id })))
        }
    })
}

/// One more than a run may read is enough to fail it, and spares the host the rest.
fn limit_of(args: &mut Arguments<'_>) -> Result<u32, Refusal> {
    let most = RUN_READS as u32 + 1;
    Ok(args.optional(|args| args.amount("`limit`"))?.map_or(most, |limit| most.min(limit as u32)))
}

fn id_part(args: &mut Arguments<'_>, what: &str) -> Result<Text, Refusal> {
    let text = args.string(what)?;
    if text.len() > DOC_ID_BYTES {
        return Err(Refusal::Misuse(format!("{what} must be at most {DOC_ID_BYTES} bytes long")));
    }
    Ok(text.into())
}
