//! Stop orders and brackets. `docs/matching.md` specifies both.

use crate::event::{Action, Order, Side};
use crate::outcome::Outcome;
use crate::query::OpenOrder;
use crate::{OrderNumber, Price, Quantity, Sequence};
use serde::{Deserialize, Serialize};

/// A stop-market buy reserves escrow for a price that exceeds its stop price by one part in this.
const MARKET_BUY_MARGIN_DIVISOR: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopOrder {
    /// What the shard places, for the open quantity, once a trade reaches `stop_price`.
    pub order: Order,
    pub stop_price: Price,
    /// Makes a bracket: until the trigger, the quantity rests as a limit order at this price.
    pub take_profit_price: Option<Price>,
}

impl StopOrder {
    /// Whether a trade at `price` triggers the stop.
    pub fn is_triggered_by(&self, price: Price) -> bool {
        match self.order.side {
            Side::Buy => price >= self.stop_price,
            Side::Sell => price <= self.stop_price,
        }
    }

    /// The price for which a buy reserves escrow until the trigger.
    pub fn get_escrow_price(&self) -> Price {
        let Price(stop_price) = self.stop_price;
        let market_price = stop_price.saturating_add(stop_price / MARKET_BUY_MARGIN_DIVISOR);
        let price = self.order.price.unwrap_or(Price(market_price));
        price.max(self.take_profit_price.unwrap_or(price))
    }

    /// Returns the limit order that requires as much escrow.
    pub fn to_funded_order(self) -> Order {
        Order { price: Some(self.get_escrow_price()), ..self.order }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopPlacement {
    pub stop_order: StopOrder,
    /// The waiting stop order that it replaces atomically. A triggered order never waits again.
    pub target: Option<ReplaceTarget>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplaceTarget {
    pub number: OrderNumber,
    /// The event is rejected unless the target has exactly this quantity open.
    pub open_quantity: Option<Quantity>,
}

impl Action {
    /// Returns the action that places `order`, with a stop price and a take-profit price if it has
    /// `stop_prices`, instead of any `target`.
    pub fn new_placement(
        order: Order,
        stop_prices: Option<(Price, Option<Price>)>,
        target: Option<ReplaceTarget>,
    ) -> Self {
        match (stop_prices, target) {
            (Some((stop_price, take_profit_price)), _) => {
                let stop_order = StopOrder { order, stop_price, take_profit_price };
                Self::PlaceStop(Box::new(StopPlacement { stop_order, target }))
            }
            (None, None) => Self::Place(order),
            (None, Some(ReplaceTarget { number: target, open_quantity })) => match open_quantity {
                Some(open_quantity) => Self::ConditionalReplace { target, order, open_quantity },
                None => Self::Replace { target, order },
            },
        }
    }
}

/// The execution of a stop order. It has no event, and a sequence number of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggeredOrder {
    pub sequence: Sequence,
    /// That of the event that placed the stop order. A remainder rests under it.
    pub number: OrderNumber,
    pub order: Order,
    /// `Placed`, or `Rejected`, which closes the order.
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DetailedOrder {
    pub order: OpenOrder,
    /// The terms with which it was placed, until it is triggered.
    pub stop_order: Option<StopOrder>,
}
