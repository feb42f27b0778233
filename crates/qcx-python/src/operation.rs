//! The SDK's futures and feeds behind one polling interface.

use crate::values::Output;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use qcx_client::{AccountFeed, BookFeed, ClientError, FeedCursor, PairFeed};
use qcx_protocol::codec::encode;
use std::pin::pin;
use std::task::{Context, Poll, ready};

pub enum Operation {
    /// Has one output.
    Call(BoxFuture<'static, Result<Output, ClientError>>),
    /// Has the output `FeedOpened`, and then becomes `Feed`.
    OpeningFeed(BoxFuture<'static, Result<Feed, ClientError>>),
    /// Has an output per update. Only a poll that returns an update consumes it.
    Feed(Box<Feed>),
}

pub enum Feed {
    Account(AccountFeed),
    Market(PairFeed),
    Status(PairFeed),
    Book(BookFeed),
}

impl Operation {
    pub fn from_call(
        call: impl Future<Output = Result<Output, ClientError>> + Send + 'static,
    ) -> Self {
        Self::Call(call.boxed())
    }

    pub fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<Result<Output, ClientError>> {
        match self {
            Self::Call(call) => call.poll_unpin(context),
            Self::OpeningFeed(opening) => {
                let feed = ready!(opening.poll_unpin(context))?;
                let next_index = feed.get_cursor().next_index;
                *self = Self::Feed(Box::new(feed));
                Poll::Ready(Ok(Output::FeedOpened(next_index)))
            }
            // The feed's queue keeps the waker after this future is dropped.
            Self::Feed(feed) => pin!(feed.receive_update()).poll(context),
        }
    }
}

impl Feed {
    pub fn get_cursor(&self) -> FeedCursor {
        match self {
            Self::Account(feed) => feed.cursor(),
            Self::Market(feed) | Self::Status(feed) => feed.cursor(),
            Self::Book(feed) => feed.cursor(),
        }
    }

    async fn receive_update(&mut self) -> Result<Output, ClientError> {
        let (changes, time, header_time) = match self {
            Self::Account(feed) => {
                return Ok(Output::Encoded(encode(&feed.next_update().await?.to_receipt())));
            }
            Self::Market(feed) => {
                (encode(&feed.next_update().await?), feed.time(), feed.header_time())
            }
            Self::Status(feed) => {
                (encode(&feed.next_statuses().await?), feed.time(), feed.header_time())
            }
            Self::Book(feed) => {
                (encode(&feed.next_update_with_trade_ids().await?), feed.time(), feed.header_time())
            }
        };
        let feed_index = self.get_cursor().next_index - 1;
        Ok(Output::MarketUpdate((feed_index, time.0, header_time.0, changes)))
    }
}
