//! Bytes that carry what has been paid for them.

use bytes::Bytes;

/// The charge ends when the last holder drops the bytes.
pub fn with_charge(body: impl AsRef<[u8]> + Send + 'static, charge: impl Send + 'static) -> Bytes {
    struct Held<B, C> {
        body: B,
        _charge: C,
    }
    impl<B: AsRef<[u8]>, C> AsRef<[u8]> for Held<B, C> {
        fn as_ref(&self) -> &[u8] {
            self.body.as_ref()
        }
    }
    Bytes::from_owner(Held { body, _charge: charge })
}
