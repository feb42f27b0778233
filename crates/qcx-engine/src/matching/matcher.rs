//! The one rule that decides what a taker does at a resting order. Matching applies it, and the
//! checks before matching run it without changing the book, so the two cannot disagree.

use super::Taker;
use crate::book::{Books, LevelKey, RestingOrder};
use qcx_protocol::event::{SelfTradePrevention, Side};

/// A change that matching has made to the book. `maker` is the resting order before the change.
pub(crate) enum BookEvent {
    /// The taker traded `quantity` at the maker's price.
    Trade { maker: RestingOrder, quantity: u64 },
    /// Self-trade prevention removed the maker.
    SelfTrade { maker: RestingOrder },
}

enum Step {
    Trade(u64),
    CancelMaker,
    Stop,
}

/// The lots that a taker has left after matching.
pub(crate) struct Remainder {
    pub open_quantity: u64,
    pub cancelled_quantity: u64,
    /// Whether the cancelled lots would have traded or rested without the dynamic band.
    pub is_cancelled_by_band: bool,
}

/// A taker's progress through the opposite side of its book.
pub(crate) struct Matcher<'a> {
    taker: &'a Taker<'a>,
    remaining: u64,
    /// The escrow that a market buy can still spend.
    available: u128,
    last_price: u64,
    /// Whether matching ended before the taker's worst price, so that its remainder cannot rest.
    is_stopped: bool,
}

impl<'a> Matcher<'a> {
    pub fn new(taker: &'a Taker<'a>, quantity: u64, available: u128) -> Self {
        Self { taker, remaining: quantity, available, last_price: 0, is_stopped: false }
    }

    /// The lots that can still trade.
    pub fn get_remaining_quantity(&self) -> u64 {
        if self.is_stopped { 0 } else { self.remaining }
    }

    fn count_affordable_lots(&self, max_quantity: u64) -> u64 {
        let Taker { units, fee_ppm, .. } = self.taker;
        units.count_affordable_lots(self.last_price, max_quantity, *fee_ppm, self.available)
    }

    #[inline]
    fn visit_maker(&mut self, maker: &RestingOrder) -> Step {
        let taker = self.taker;
        self.last_price = maker.price;
        if maker.account == taker.account {
            self.is_stopped = taker.order.self_trade != SelfTradePrevention::CancelMaker;
            return match taker.order.self_trade {
                SelfTradePrevention::CancelTaker => Step::Stop,
                _ => Step::CancelMaker,
            };
        }
        let mut quantity = self.remaining.min(maker.quantity);
        if taker.is_market_buy() {
            quantity = self.count_affordable_lots(quantity);
            let cost = taker.units.compute_escrow(Side::Buy, maker.price, quantity, taker.fee_ppm);
            self.available -= cost.expect("the cost of affordable lots fits 128 bits");
        }
        self.remaining -= quantity;
        self.is_stopped = self.remaining == 0 || quantity < maker.quantity;
        if quantity > 0 { Step::Trade(quantity) } else { Step::Stop }
    }

    /// Returns the quantities that `match_next` would trade with `makers`. Reads no maker after the
    /// one that ends matching, because each read is metered.
    pub(super) fn plan_fills<'b>(
        mut self,
        mut makers: impl Iterator<Item = &'b RestingOrder>,
    ) -> impl Iterator<Item = u64> {
        std::iter::from_fn(move || {
            while !self.is_stopped {
                if let Step::Trade(quantity) = self.visit_maker(makers.next()?) {
                    return Some(quantity);
                }
            }
            None
        })
    }

    /// Matches the taker with the best resting order. Returns `None` once matching has ended.
    #[inline]
    pub fn match_next(&mut self, books: &mut Books) -> Option<BookEvent> {
        let (market, side) = (self.taker.market, self.taker.get_maker_side());
        let best_price = books.levels.get_best_price(market, side);
        let price =
            best_price.filter(|&price| !self.is_stopped && self.taker.accepts_price(price))?;
        let slot = books.get_first_order(LevelKey::new(market, side, price));
        let maker = *books.get_order(slot);
        let (event, quantity) = match self.visit_maker(&maker) {
            Step::Trade(quantity) => (BookEvent::Trade { maker, quantity }, quantity),
            Step::CancelMaker => (BookEvent::SelfTrade { maker }, maker.quantity),
            Step::Stop => return None,
        };
        books.reduce_order(slot, quantity);
        Some(event)
    }

    /// A `BuyWithQuote` cancels the lots that its unspent amount pays for at the last price.
    #[inline]
    pub fn finish(self, books: &Books) -> Remainder {
        let taker = self.taker;
        let quantity = match taker.quote_amount {
            Some(_) => self.count_affordable_lots(self.remaining),
            None => self.remaining,
        };
        let can_continue = !self.is_stopped && quantity > 0;
        let is_cancelled_by_band = can_continue
            && taker.is_limited_by_band()
            && (taker.can_rest()
                || (books.levels.get_best_price(taker.market, taker.get_maker_side()))
                    .is_some_and(|price| taker.is_within_limit(price, taker.requested_price)));
        let can_rest = can_continue && taker.can_rest() && !is_cancelled_by_band;
        let open_quantity = if can_rest { quantity } else { 0 };
        Remainder {
            open_quantity,
            cancelled_quantity: quantity - open_quantity,
            is_cancelled_by_band,
        }
    }
}
