//! An SDK client and its operations. A `start_` method returns a token for `poll_operation`.

use crate::directory::Directory;
use crate::error::convert_error;
use crate::key::SigningKey;
use crate::operation::{Feed, Operation};
use crate::ready_queue::{ReadyQueue, Token};
use crate::values::{Output, TopologyValue, build_topology, decode_argument, locate_execution};
use futures_util::FutureExt;
use pyo3::exceptions::PyKeyError;
use pyo3::prelude::*;
use qcx_client::{
    Account, ClientConfig, ClientError, Execution, FeedCursor, LocalBook, Pair, SubmissionFailure,
    Transfer, Wait,
};
use qcx_protocol::codec::encode;
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::{AccountId, Amount, AssetId, OrderNumber, PairId, ShardId};
use std::collections::HashMap;
use std::num::NonZeroU8;
use std::os::fd::RawFd;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

static CLOCK_START: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Returns the time in seconds on the clock to which deadlines refer.
#[pyfunction]
pub fn read_clock() -> f64 {
    LazyLock::force(&CLOCK_START).elapsed().as_secs_f64()
}

/// An account's index, the shard, the encoded action, the number unless it is automatic, the bot
/// or 0, and the deadline.
type Submission = (usize, u16, Vec<u8>, Option<u64>, u8, f64);

#[pyclass(frozen, module = "qcx._native")]
pub struct Client {
    ready_queue: Arc<ReadyQueue>,
    /// `None` after `close`.
    state: Mutex<Option<State>>,
}

/// Owns every clone of the SDK's client, so dropping it stops the SDK's thread.
struct State {
    client: qcx_client::Client,
    accounts: Vec<Account>,
    operations: HashMap<Token, (Operation, Waker)>,
    next_token: Token,
    ready_queue: Arc<ReadyQueue>,
}

impl State {
    fn add_operation(&mut self, operation: Operation) -> Token {
        let token = self.next_token;
        self.next_token += 1;
        self.operations.insert(token, (operation, self.ready_queue.create_waker(token)));
        token
    }

    /// `deadline` is a time of `read_clock`, and covers all steps of the call.
    fn start_account_call(&self, account_index: usize, deadline: f64) -> Account {
        self.accounts[account_index].with_deadline(*CLOCK_START + Duration::from_secs_f64(deadline))
    }

    fn get_book(&self, token: Token) -> PyResult<&LocalBook> {
        match self.operations.get(&token) {
            Some((Operation::Feed(feed), _)) if let Feed::Book(feed) = &**feed => Ok(feed.book()),
            _ => Err(PyKeyError::new_err(token)),
        }
    }
}

impl Client {
    /// `access` must not create Python objects: a garbage collection can call this client again.
    fn with_state<T>(&self, access: impl FnOnce(&mut State) -> PyResult<T>) -> PyResult<T> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        access(state.as_mut().ok_or_else(|| convert_error(ClientError::Stopped))?)
    }

    fn start_operation(&self, create: impl FnOnce(&State) -> Operation) -> PyResult<Token> {
        self.with_state(|state| Ok(state.add_operation(create(state))))
    }
}

/// Replaces a number conflict by the execution that owns the number, which Python's exception holds.
async fn resolve_conflict(
    error: ClientError,
    account: &Account,
    shard: ShardId,
    authorizer: Authorizer,
) -> Result<Execution, ClientError> {
    let ClientError::NumberConflict(number) = error else { return Err(error) };
    account.get_outcome(shard, authorizer, number).await.ok().flatten().ok_or(error)
}

async fn convert_result(
    submission: impl Future<Output = Result<Execution, ClientError>>,
    account: Account,
    shard: ShardId,
    authorizer: Authorizer,
    bot: Option<NonZeroU8>,
) -> Result<Output, ClientError> {
    let (execution, is_conflict) = match submission.await {
        Ok(execution) => {
            let is_conflict = (execution.is_resubmission || execution.sent_at.is_none())
                && has_other_bot(&account, &execution, bot).await?;
            (execution, is_conflict)
        }
        Err(error) => (resolve_conflict(error, &account, shard, authorizer).await?, true),
    };
    Ok(Output::Execution((locate_execution(execution), is_conflict)))
}

async fn has_other_bot(
    account: &Account,
    execution: &Execution,
    bot: Option<NonZeroU8>,
) -> Result<bool, ClientError> {
    let bot = bot.filter(|_| execution.event().action.can_have_bot());
    let (number, failure) =
        (execution.event().number, SubmissionFailure::Unknown { last_refusal: None });
    Ok(account.get_bot(execution).await.or(Err(ClientError::Submission { number, failure }))?
        != bot)
}

fn create_cursor(first_index: Option<u64>, recovery_epoch: u64) -> Option<FeedCursor> {
    Some(FeedCursor { next_index: first_index?, recovery_epoch: Some(recovery_epoch) })
}

fn get_listing(client: &qcx_client::Client, shard: u16, pair: u32) -> Result<Pair, ClientError> {
    let listing = client.get_directory().get_pair(ShardId(shard), PairId(pair)).cloned();
    listing.ok_or_else(|| ClientError::UnknownPair(pair.to_string()))
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        genesis: &[u8],
        committee_changes: &[u8],
        topology: TopologyValue,
        timeout: Duration,
        seed: u64,
    ) -> PyResult<Self> {
        let config = ClientConfig {
            committee_changes: decode_argument(committee_changes)?,
            chains_across_authorizers: true,
            connects_on_demand: true,
            // A Python call ends at its timeout.
            expiry_check_timeout: Duration::ZERO,
            seed,
            ..ClientConfig::default()
        };
        let (genesis, topology) = (decode_argument(genesis)?, build_topology(topology)?);
        let client = qcx_client::Client::new(&genesis, &topology, config).map_err(convert_error)?;
        let ready_queue = ReadyQueue::new()?;
        let state = State {
            client: client.with_timeout(timeout),
            accounts: Vec::new(),
            operations: HashMap::new(),
            next_token: 0,
            ready_queue: ready_queue.clone(),
        };
        Ok(Self { ready_queue, state: Mutex::new(Some(state)) })
    }

    /// Drops all operations, and blocks until the SDK's thread has stopped.
    fn close(&self, python: Python<'_>) {
        let state = self.state.lock().unwrap_or_else(PoisonError::into_inner).take();
        python.detach(|| drop(state));
    }

    /// The descriptor that is readable while `take_ready_tokens` has a result.
    fn fileno(&self) -> RawFd {
        self.ready_queue.get_descriptor()
    }

    fn take_ready_tokens(&self) -> PyResult<Vec<Token>> {
        Ok(self.ready_queue.take_tokens()?)
    }

    /// Returns the next output. After `None`, `take_ready_tokens` reports when to poll again.
    fn poll_operation(&self, token: Token) -> PyResult<Option<Output>> {
        self.with_state(|state| {
            let (operation, waker) =
                state.operations.get_mut(&token).ok_or_else(|| PyKeyError::new_err(token))?;
            match operation.poll_output(&mut Context::from_waker(waker)) {
                Poll::Ready(result) => result.map(Some).map_err(convert_error),
                Poll::Pending => Ok(None),
            }
        })
    }

    fn drop_operation(&self, token: Token) -> PyResult<()> {
        self.with_state(|state| {
            state.operations.remove(&token);
            Ok(())
        })
    }

    fn stop_dropped_events(&self) -> PyResult<()> {
        self.with_state(|state| {
            state.client.stop_dropped_events();
            Ok(())
        })
    }

    fn allocate_number(&self) -> PyResult<u64> {
        self.with_state(|state| Ok(state.client.allocate_number().0))
    }

    /// Waits for the SDK's thread, which validates `nodes` without any I/O.
    fn set_topology(&self, python: Python<'_>, topology: TopologyValue) -> PyResult<()> {
        let topology = build_topology(topology)?;
        let client = self.with_state(|state| Ok(state.client.clone()))?;
        python.detach(move || client.set_topology(topology).wait()).map_err(convert_error)
    }

    /// Returns the `account_index` for other methods.
    fn open_account(&self, account_id: u64, key: &SigningKey) -> PyResult<usize> {
        self.with_state(|state| {
            state.accounts.push(state.client.open_account(AccountId(account_id), key.0.clone()));
            Ok(state.accounts.len() - 1)
        })
    }

    /// Submits in list order. Returns each event's token and number.
    fn start_events(&self, submissions: Vec<Submission>) -> PyResult<Vec<(Token, u64)>> {
        let actions = submissions.iter().map(|(_, _, action, ..)| decode_argument(action));
        let actions: Vec<Action> = actions.collect::<PyResult<_>>()?;
        self.with_state(|state| {
            let mut started = Vec::with_capacity(actions.len());
            for (&(account_index, shard, _, number, bot, deadline), action) in
                submissions.iter().zip(actions)
            {
                let account = state.start_account_call(account_index, deadline);
                let (shard, bot) = (ShardId(shard), NonZeroU8::new(bot));
                let account = bot.map(|bot| account.with_bot(bot)).unwrap_or(account);
                let authorizer = action.authorizer();
                let pending = match number.map(OrderNumber) {
                    Some(number) => account.submit_event(shard, Event::new(number, action)),
                    None => account.submit_action(shard, action),
                };
                let number = pending.number();
                let call = convert_result(pending, account, shard, authorizer, bot);
                let token = state.add_operation(Operation::from_call(call));
                started.push((token, number.0));
            }
            Ok(started)
        })
    }

    /// Like `start_events` for one order, which first gets what it lacks from other shards.
    fn start_funded_event(&self, submission: Submission) -> PyResult<(Token, u64)> {
        let (account_index, shard, action, number, bot, deadline) = submission;
        let action: Action = decode_argument(&action)?;
        self.with_state(|state| {
            let account = state.start_account_call(account_index, deadline);
            let (shard, bot) = (ShardId(shard), NonZeroU8::new(bot));
            let account = bot.map(|bot| account.with_bot(bot)).unwrap_or(account);
            let number = number.map_or_else(|| state.client.allocate_number(), OrderNumber);
            let (sender, event) = (account.clone(), Event::new(number, action));
            let submission = async move { sender.submit_funded_event(shard, event).await };
            let call = convert_result(submission, account, shard, Authorizer::Account, bot);
            Ok((state.add_operation(Operation::from_call(call)), number.0))
        })
    }

    /// Its output is whether the account has entered the shard. A failure counts as no entry.
    fn start_entry(&self, account_index: usize, shard: u16, deadline: f64) -> PyResult<Token> {
        self.start_operation(|state| {
            let account = state.start_account_call(account_index, deadline);
            Operation::from_call(async move {
                let result = account.enter_registered_shard(ShardId(shard)).await;
                Ok(Output::Entered(result.unwrap_or(false)))
            })
        })
    }

    fn start_totals_read(&self, account_index: usize, deadline: f64) -> PyResult<Token> {
        self.start_operation(|state| {
            let account = state.start_account_call(account_index, deadline);
            Operation::from_call(async move {
                let rows = account.get_total_balances().await?.into_iter().map(|row| {
                    let amounts = [row.available, row.reserved, row.in_transit, row.total];
                    (row.asset, amounts.map(|amount| amount.to_string()).into())
                });
                Ok(Output::Totals(rows.collect()))
            })
        })
    }

    fn start_transfer(
        &self,
        account_index: usize,
        number: u64,
        shards: (u16, u16),
        asset: u32,
        amount: u128,
        deadline: f64,
    ) -> PyResult<Token> {
        let (source, destination) = shards;
        let transfer = Transfer {
            number: OrderNumber(number),
            source: ShardId(source),
            destination: ShardId(destination),
            asset: AssetId(asset),
            amount: Amount(amount),
        };
        self.start_operation(|state| {
            let account = state.start_account_call(account_index, deadline);
            Operation::from_call(async move {
                let (shard, authorizer) = (transfer.source, Authorizer::AccountManagement);
                let (debit, credit) = match account.execute_transfer(transfer).await {
                    Ok(executions) => executions,
                    Err(error) => {
                        (resolve_conflict(error, &account, shard, authorizer).await?, None)
                    }
                };
                Ok(Output::Transfer((locate_execution(debit), credit.map(locate_execution))))
            })
        })
    }

    fn start_refund(
        &self,
        account_index: usize,
        source: u16,
        number: u64,
        deadline: f64,
    ) -> PyResult<Token> {
        self.start_operation(|state| {
            let account = state.start_account_call(account_index, deadline);
            Operation::from_call(async move {
                let lookup = account.get_outcome(
                    ShardId(source),
                    Authorizer::AccountManagement,
                    OrderNumber(number),
                );
                let debit = lookup.await?.ok_or(ClientError::InvalidTransferReceipt)?;
                let credit = account.refund_transfer(&debit.to_receipt()).await?;
                Ok(Output::Execution((locate_execution(credit), false)))
            })
        })
    }

    fn start_read(&self, shard: u16, query: &[u8]) -> PyResult<Token> {
        let query = decode_argument(query)?;
        self.start_operation(|state| {
            let client = state.client.clone();
            Operation::from_call(async move {
                Ok(Output::Encoded(encode(&client.read_state(ShardId(shard), query).await?.value)))
            })
        })
    }

    fn get_directory(&self) -> PyResult<Directory> {
        self.with_state(|state| Ok(Directory(state.client.get_directory())))
    }

    /// Reads the listings of `shard`. The output is `shard`.
    fn start_listing_read(&self, shard: u16) -> PyResult<Token> {
        self.start_operation(|state| {
            let client = state.client.clone();
            Operation::from_call(async move {
                client.with_concealed_reads().get_markets(ShardId(shard)).await?;
                Ok(Output::Shard(shard))
            })
        })
    }

    /// Finds the shard of the pair `name`. `get_directory` then has the pair.
    fn start_pair_search(&self, name: String) -> PyResult<Token> {
        self.start_operation(|state| {
            let client = state.client.clone();
            Operation::from_call(async move {
                Ok(Output::Shard(client.find_pair_shard(&name).await?.0))
            })
        })
    }

    fn start_outcome_lookup(
        &self,
        account_index: usize,
        shard: u16,
        number: u64,
        bot: u8,
        deadline: f64,
    ) -> PyResult<Token> {
        self.start_operation(|state| {
            let account = state.start_account_call(account_index, deadline);
            Operation::from_call(async move {
                let lookup =
                    account.get_outcome(ShardId(shard), Authorizer::Account, OrderNumber(number));
                let Some(execution) = lookup.await? else { return Ok(Output::Lookup((None,))) };
                let is_conflict = has_other_bot(&account, &execution, NonZeroU8::new(bot)).await?;
                Ok(Output::Lookup((Some((locate_execution(execution), is_conflict)),)))
            })
        })
    }

    fn start_status_read(
        &self,
        account_index: usize,
        shard: u16,
        authorizer: &[u8],
        number: u64,
    ) -> PyResult<Token> {
        let authorizer = decode_argument(authorizer)?;
        self.start_operation(|state| {
            let account = state.accounts[account_index].clone();
            Operation::from_call(async move {
                let read =
                    account.get_event_status(ShardId(shard), authorizer, OrderNumber(number));
                Ok(Output::Encoded(encode(&read.await?.value)))
            })
        })
    }

    fn start_fee_tier_read(&self, account_index: usize, shard: u16) -> PyResult<Token> {
        self.start_operation(|state| {
            let account = state.accounts[account_index].clone();
            Operation::from_call(async move {
                let tier = account.get_fee_tier(ShardId(shard)).await?.value;
                Ok(Output::Encoded(encode(&Vec::from_iter(tier))))
            })
        })
    }

    /// With `number`, the output has at most that order.
    #[pyo3(signature = (account_index, shard, number = None))]
    fn start_open_orders_read(
        &self,
        account_index: usize,
        shard: u16,
        number: Option<u64>,
    ) -> PyResult<Token> {
        self.start_operation(|state| {
            let account = state.accounts[account_index].clone();
            Operation::from_call(async move {
                let shard = ShardId(shard);
                let orders = match number.map(OrderNumber) {
                    Some(number) => {
                        Vec::from_iter(account.find_open_order(shard, number).await?.value)
                    }
                    None => account.list_detailed_orders(shard).await?.value,
                };
                Ok(Output::Encoded(encode(&orders)))
            })
        })
    }

    /// The output describes each node that is needed and not connected.
    fn start_connection_check(&self) -> PyResult<Token> {
        self.start_operation(|state| {
            let client = state.client.clone();
            Operation::from_call(async move {
                let nodes = client.get_status().await?.disconnected_nodes;
                let failures = nodes.iter().map(|(node, cause)| {
                    format!("operator {} at {}: {cause}", node.operator, node.client_address)
                });
                Ok(Output::ConnectionFailures(failures.collect()))
            })
        })
    }

    fn start_account_feed(
        &self,
        account_index: usize,
        shard: u16,
        first_index: Option<u64>,
        recovery_epoch: u64,
    ) -> PyResult<Token> {
        self.start_operation(|state| {
            let account = state.accounts[account_index].clone();
            let opening = async move {
                Ok(Feed::Account(match create_cursor(first_index, recovery_epoch) {
                    Some(cursor) => account.resume_feed(ShardId(shard), cursor).await?,
                    None => account.subscribe_feed(ShardId(shard), None).await?,
                }))
            };
            Operation::OpeningFeed(opening.boxed())
        })
    }

    fn start_market_feed(
        &self,
        shard: u16,
        pair: u32,
        first_index: Option<u64>,
        recovery_epoch: u64,
        is_status_feed: bool,
    ) -> PyResult<Token> {
        self.start_operation(|state| {
            let client = state.client.clone();
            let opening = async move {
                let pair = get_listing(&client, shard, pair)?;
                let depth = client.get_depth(&pair, 0).await?;
                let current = FeedCursor::from_state(depth.value.feed_index, depth.sequence);
                let cursor = create_cursor(first_index, recovery_epoch).unwrap_or(current);
                let feed = client.subscribe_pair(&pair, cursor);
                Ok(if is_status_feed { Feed::Status(feed) } else { Feed::Market(feed) })
            };
            Operation::OpeningFeed(opening.boxed())
        })
    }

    fn start_book_feed(&self, shard: u16, pair: u32) -> PyResult<Token> {
        self.start_operation(|state| {
            let client = state.client.clone();
            let opening = async move {
                client.subscribe_book(&get_listing(&client, shard, pair)?).await.map(Feed::Book)
            };
            Operation::OpeningFeed(opening.boxed())
        })
    }

    fn get_recovery_epoch(&self, token: Token) -> PyResult<u64> {
        self.with_state(|state| match state.operations.get(&token) {
            Some((Operation::Feed(feed), _)) => Ok(feed.get_cursor().recovery_epoch.unwrap_or(0)),
            _ => Err(PyKeyError::new_err(token)),
        })
    }

    fn encode_book_depth(&self, token: Token, max_levels: usize) -> PyResult<Vec<u8>> {
        self.with_state(|state| Ok(encode(&state.get_book(token)?.get_depth(max_levels))))
    }

    fn encode_book_orders(&self, token: Token, side: &[u8]) -> PyResult<Vec<u8>> {
        let side = decode_argument(side)?;
        self.with_state(|state| {
            Ok(encode(&state.get_book(token)?.iter_orders(side).collect::<Vec<_>>()))
        })
    }
}
