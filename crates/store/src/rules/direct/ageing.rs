//! An injected fault that leaves the rows of a long past, for measuring an old cluster.

use tidewell_model::event::Source;
use tidewell_model::outbox::{Mark, RowPlace};
use tidewell_model::request::Past;
use tidewell_model::{Json, Leadership, Name, Text};

use crate::format::rows::{FirstAnswer, OutboxEnds};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::{Edit, KeyClaim};

const USERS: u64 = 7;

impl Edit<'_, part::Ageing> {
    /// The space must have no holder, which would not be told of the seqs.
    pub fn invent(&mut self, past: &Past) -> Result<()> {
        let name = Name::new("past").map_err(Problem::Refused)?;
        (0..past.events).for_each(|_| self.invent_event(&name));
        for number in 0..past.partners {
            self.invent_partner(&Name::new(&format!("{}{number}", past.prefix)).map_err(Problem::Refused)?)?;
        }
        Ok(())
    }

    fn invent_event(&mut self, name: &Name) {
        let last = self.header.seq;
        let (user, key): (Text, Text) = (format!("user-{}", last % USERS).into(), last.to_string().into());
        let reply = Json::from_compact(format!(
            r#"{{"count":{last},"digest":{}}}"#,
            last.wrapping_mul(0x9e37_79b9) as u32
        ));
        let claim = KeyClaim::of_post(&user, &format!("{}-{key}", self.space()).into(), name, name, &reply);
        let event = self.new_event(
            name.clone(),
            name.as_str().into(),
            reply.clone(),
            Source::User { user: user.into() },
        );
        let answer = FirstAnswer::Posted(event.seq, self.setting.leadership);
        self.keys().keep_first_answer(Some(claim), answer);
        let commit_seq = self.next_seq();
        self.outcomes().keep_outcome(&event, Ok(reply), commit_seq);
    }

    /// As if each had sent the other one effect. The partner needs the same.
    fn invent_partner(&mut self, partner: &Name) -> Result<()> {
        let last = RowPlace { number: 1, leadership: Leadership::draw(&[]) };
        if partner != self.space() && self.outbox().outbox_ends(partner)?.is_none() {
            self.outbox().set_outbox_ends(partner, OutboxEnds { last, disowned: 0 });
        }
        if partner != self.space() && self.inbox().mark_of(partner)? == Mark::default() {
            let mut mark = Mark::default();
            mark.advance_to(last);
            self.inbox().set_mark(partner, &mark);
        }
        Ok(())
    }
}
