//! Obtains and keeps the token for one etcd member, with as few logins as possible.
//!
//! A login costs etcd a password hash of about 60 ms, which it does not cancel when the client gives up.
//! So a failure must not cause one: a login starts only after the member has rejected a request, it
//! outlives the request that started it, and logins that do not help back off.

use std::path::PathBuf;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use proofcast_proto::{Backoff, Time};
use serde::Deserialize;
use serde_json::json;

use super::credential_files::read_password;
use super::transport::{Consistency, REQUEST_TIMEOUT, Transport};
use crate::StoreError;

/// One core of etcd answers 500 simultaneous logins in this time.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Authenticator {
    transport: Arc<Transport>,
    user: String,
    password_path: PathBuf,
    created_at: Instant,
    token: Mutex<Token>,
    login: Mutex<Login>,
}

#[derive(Clone, Default)]
enum Token {
    #[default]
    Absent,
    Trusted(String),
    /// A request with it has failed. Either the member is unavailable, or it was restored: such a member
    /// does not reject an earlier token, but waits for the Raft index in it until the request times out.
    Suspect(String),
}

struct Login {
    /// The result of the login in progress.
    pending: Option<Receiver<Result<String, StoreError>>>,
    /// Counts the logins since a token last worked.
    backoff: Backoff,
    /// Reported in place of a login while `backoff` forbids one.
    last_error: Option<StoreError>,
}

#[derive(Deserialize)]
struct AuthenticateResponse {
    token: String,
}

impl Authenticator {
    pub fn new(
        transport: Arc<Transport>,
        user: String,
        password_path: PathBuf,
    ) -> Result<Self, StoreError> {
        read_password(&password_path)?;
        Ok(Self {
            transport,
            user,
            password_path,
            created_at: Instant::now(),
            token: Mutex::default(),
            login: Mutex::new(Login {
                pending: None,
                backoff: Backoff::new(REQUEST_TIMEOUT / 2, LOGIN_TIMEOUT / 2),
                last_error: None,
            }),
        })
    }

    /// Calls `send` with a token or without one, until the member does not reject the request for its token.
    pub fn send_request<T>(
        &self,
        send: impl Fn(Option<&str>) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let send_with_token = |token: String, after_failure: fn(String) -> Token| {
            let result = send(Some(&token));
            *lock_mutex(&self.token) = match &result {
                // An expired token and one that predates a change of roles get different status
                // codes, so any rejection ends a token.
                Err(StoreError::Rejected(_)) => Token::Absent,
                Err(StoreError::Unavailable(_)) => after_failure(token),
                _ => Token::Trusted(token),
            };
            result
        };
        let known_token = lock_mutex(&self.token).clone();
        if let Token::Trusted(token) = known_token.clone() {
            match send_with_token(token, Token::Suspect) {
                Err(StoreError::Rejected(_)) => {}
                result => return result,
            }
        }
        // This succeeds while authentication is off. A rejection shows that the member works.
        match send(None) {
            Err(StoreError::Rejected(_)) => {}
            result => return result,
        }
        if let Token::Suspect(token) = known_token {
            match send_with_token(token, |_| Token::Absent) {
                Err(StoreError::Rejected(_)) => {}
                result => return result,
            }
        }
        let result =
            (self.wait_for_login()).and_then(|token| send_with_token(token, Token::Suspect));
        let mut login = lock_mutex(&self.login);
        login.last_error = result.as_ref().err().cloned();
        if result.is_ok() {
            login.backoff.reset();
        }
        result
    }

    /// Starts a login unless one is in progress, and waits for it as long as for any request.
    fn wait_for_login(&self) -> Result<String, StoreError> {
        let mut login = lock_mutex(&self.login);
        let now = Time::ZERO + self.created_at.elapsed();
        let pending = match (login.pending.take(), &login.last_error) {
            (Some(pending), _) => pending,
            (None, Some(error)) if !login.backoff.is_ready(now) => return Err(error.clone()),
            (None, _) => {
                login.backoff.record_failure(now, &mut rand::rng());
                self.start_login()?
            }
        };
        pending.recv_timeout(REQUEST_TIMEOUT).unwrap_or_else(|_| {
            login.pending = Some(pending);
            Err(self
                .transport
                .build_error("the login has not been answered yet"))
        })
    }

    fn start_login(&self) -> Result<Receiver<Result<String, StoreError>>, StoreError> {
        // Read each time, so that a new password needs no restart.
        let body = json!({ "name": self.user, "password": read_password(&self.password_path)? });
        let (transport, (sender, receiver)) = (self.transport.clone(), channel());
        std::thread::spawn(move || {
            let result = transport
                .post_json_with_timeout(
                    "auth/authenticate",
                    &body,
                    Consistency::Linearizable,
                    None,
                    LOGIN_TIMEOUT,
                )
                .and_then(|bytes| transport.parse_response::<AuthenticateResponse>(&bytes));
            drop(sender.send(result.map(|response| response.token)));
        });
        Ok(receiver)
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
