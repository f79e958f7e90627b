//! Tells a failed TLS handshake from the same error later on, when the request may have left.

use std::io;

use ureq::unversioned::transport::{ConnectionDetails, Connector, DefaultConnector, Transport};

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct Refused(io::Error);

pub(super) fn is_refused(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Refused>())
}

#[derive(Debug, Default)]
pub(super) struct Marking(DefaultConnector);

impl Connector for Marking {
    type Out = Box<dyn Transport>;

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<Self::Out>, ureq::Error> {
        self.0.connect(details, None).map_err(|error| match error {
            ureq::Error::Io(error) if is_lasting(&error) => io::Error::other(Refused(error)).into(),
            error => error,
        })
    }
}

/// The certificate is not trusted, or the port has no TLS.
fn is_lasting(error: &io::Error) -> bool {
    use rustls::Error::{InvalidCertificate, InvalidMessage};
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(InvalidCertificate(_) | InvalidMessage(rustls::InvalidMessage::InvalidContentType)))
}
