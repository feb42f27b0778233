/** Returns a command prefix that sets the wall clock. `time` has the format of libfaketime. */
export function createClockWrapper(time) {
  const library = "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1";
  return ["env", library, "TZ=UTC", "FAKETIME_DONT_FAKE_MONOTONIC=1", `FAKETIME=${time}`];
}
