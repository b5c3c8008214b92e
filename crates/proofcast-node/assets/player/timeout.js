/** `AbortSignal.timeout`, which Chromium has only from version 103 on. */
export function createTimeoutSignal(timeoutMs) {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), timeoutMs);
  return controller.signal;
}
