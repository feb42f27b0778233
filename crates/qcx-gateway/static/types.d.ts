/** The parts of the API's objects that the console uses; see openapi.json. */

type Side = "buy" | "sell";
type Level = [price: string, quantity: string];

interface Market {
  pair: string;
  base: string;
  quote: string;
  shard: number;
  tick_size: string;
  lot_size: string;
  status: string;
  mode: string;
  dynamic_band: [min: string, max: string] | null;
  is_delisted: boolean;
  taker_fee_ppm: number;
}

type FeeTier = Record<"maker_fee_ppm" | "taker_fee_ppm" | "maker_rebate_ppm", number>;

type Total = Record<"asset" | "available" | "in_transit" | "total", string>;

interface Trade {
  trade_id: string;
  price: string;
  quantity: string;
  taker_side: Side;
  time: string;
}

type Candle = Record<"time" | "open" | "high" | "low" | "close" | "volume", string>;

interface Order {
  order_id: string;
  pair: string;
  side: Side;
  price: string | null;
  stop_price: string | null;
  take_profit_price: string | null;
  triggered_at: string | null;
  quantity: string;
  open_quantity: string;
  filled_quantity: string;
  status: string;
  removal_cause: string | null;
  reject_reason: string | null;
  time_in_force: string;
  created_at: string;
}

type OrderPart = Omit<Order, "quantity"> & { quantity?: string };

interface Outcome {
  order: Order | null;
  cancelled_count?: number | null;
  reject_reason?: string | null;
}

interface OrderReport extends Outcome {
  kind: string;
  request: { client_order_id: string | null } | null;
  fill: {
    trade_id: string;
    time: string;
    price: string;
    quantity: string;
    fee: string;
    rebate: string;
  } | null;
}

interface TradingRequest {
  /** The `client_order_id`. */
  id: string;
  label: string;
  method: "POST" | "DELETE";
  path: string;
  /** The body or the query, without `client_order_id` and `deadline`. */
  parameters: Record<string, string | boolean | undefined>;
  /** The `order_id` of the order that the request cancels. */
  targetId?: string;
  /** What to do if the order's shard lacks the funds. */
  fundingHint?: string;
  /** The deadline of the latest attempt, in Unix milliseconds by the gateway's clock. */
  deadline?: number;
}

interface AccountUpdate {
  shard: number;
  feed_index: number;
  receipt_id: string;
  time: string;
  reports: OrderReport[];
}

interface Health {
  status: string;
  venue: string;
  time: string;
  epoch: number;
  operators: { name: string; status: string; errors: string[] }[];
  shards: {
    shard: number;
    status: string;
    connected_operators: number[];
    height: number;
    sequence: number;
    read_latency_us: number;
  }[];
}

interface ReceiptRecord {
  executed?: { outcome: string | object };
}

interface Receipt {
  update: { shard: number; feed_index: number; time?: number; records: ReceiptRecord[] };
  certificate: {
    header: {
      epoch: number;
      group: number;
      height: number;
      time: number;
      outcomes_root: string;
      state_root: string;
    };
    signatures: { operator: number; signature: string }[];
  };
}

type MarketMessage = { type: "snapshot" | "update"; pair: string; sequence: number } & (
  { channel: "depth"; bids: Level[]; asks: Level[] } | { channel: "trades"; trades: Trade[] }
);

type CandleMessage = {
  type: "snapshot" | "update";
  channel: "candles";
  pair: string;
  interval_seconds: number;
  complete_since: string | null;
  candles: Candle[];
};

type StreamMessage =
  | MarketMessage
  | CandleMessage
  | { channel: "markets"; markets: Market[] }
  | (AccountUpdate & { channel: "account" })
  | { channel: undefined; unavailable_shards: number[] };
