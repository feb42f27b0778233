const PRELOAD = [
  "env",
  "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
  "TZ=UTC",
  "FAKETIME_DONT_FAKE_MONOTONIC=1",
];

/** Returns a command prefix that sets the wall clock. `time` has the format of libfaketime. */
export function createClockWrapper(time) {
  return [...PRELOAD, `FAKETIME=${time}`];
}

/** Like `createClockWrapper`, with a time that a test can change in the file `offsetPath`. */
export function createSteppedClockWrapper(offsetPath) {
  const settings = ["FAKETIME_CACHE_DURATION=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"];
  return [...PRELOAD, ...settings, `FAKETIME_TIMESTAMP_FILE=${offsetPath}`];
}
