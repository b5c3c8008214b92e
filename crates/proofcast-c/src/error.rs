//! Turns errors and panics into a result code and a message.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// The outcome of a call. After a failure, `proofcast_get_last_error` has its message.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofcastResult {
    /// The call has succeeded.
    Ok = 0,
    /// A pointer is null, or a string is not UTF-8 or is malformed.
    InvalidArgument = 1,
    /// The operating system has refused a socket or a thread.
    SystemError = 2,
    /// The library has a bug.
    InternalError = 3,
}

pub(crate) struct Error {
    result: ProofcastResult,
    message: String,
}

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// Returns the message of the calling thread's last failed call, or an empty string. It is valid
/// until that thread's next failed call.
#[unsafe(no_mangle)]
pub extern "C" fn proofcast_get_last_error() -> *const c_char {
    // The variable is gone while its thread exits.
    let message = LAST_ERROR.try_with(|message| message.borrow().as_ptr());
    message.unwrap_or(c"".as_ptr())
}

/// Runs the body of an exported function, which must not unwind into its caller.
pub(crate) fn report_errors(body: impl FnOnce() -> Result<(), Error>) -> ProofcastResult {
    let error = match catch_unwind(AssertUnwindSafe(body)) {
        Ok(Ok(())) => return ProofcastResult::Ok,
        Ok(Err(error)) => error,
        Err(payload) => {
            let text = payload.downcast_ref::<String>().map(String::as_str);
            let text = text.or(payload.downcast_ref::<&str>().copied());
            Error {
                result: ProofcastResult::InternalError,
                message: format!("the library has panicked: {}", text.unwrap_or("no message")),
            }
        }
    };
    let message = CString::new(error.message.replace('\0', "")).unwrap_or_default();
    let _ = LAST_ERROR.try_with(|last_error| last_error.replace(message));
    error.result
}

impl Error {
    pub(crate) fn from_argument(name: &str, cause: impl Display) -> Self {
        Self {
            result: ProofcastResult::InvalidArgument,
            message: format!("`{name}` is invalid: {cause}"),
        }
    }

    pub(crate) fn from_null(name: &str) -> Self {
        Self::from_argument(name, "the pointer is null")
    }

    pub(crate) fn from_system(cause: impl Display) -> Self {
        Self {
            result: ProofcastResult::SystemError,
            message: cause.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_becomes_an_internal_error() {
        let result = report_errors(|| panic!("index {} is\0 missing", 7));
        assert_eq!(result, ProofcastResult::InternalError);
        let expected = c"the library has panicked: index 7 is missing";
        LAST_ERROR.with_borrow(|message| assert_eq!(**message, *expected));
    }
}
