// Limits the page's concurrent uploads on a slow connection. A gateway ends each body that is below its minimum rate, so
// uploads that share such a connection would all fail at every attempt.

// Twice the gateway's minimum of 256 KiB in 30 seconds.
const requiredBytesPerMs = 2 * (256 << 10) / 30000;
// The gateway's 408 can also arrive as a reset connection, or as a proxy's 502.
const slowBodyStatuses = [0, 408, 502];

const wakeCallbacks = new Set();
let runningCount = 0, maxRunningCount = Infinity;

function waitForUploadEnd(signal) {
  return new Promise((resolve) => {
    const wake = () => { wakeCallbacks.delete(wake); signal?.removeEventListener("abort", wake); resolve(); };
    wakeCallbacks.add(wake);
    signal?.addEventListener("abort", wake);
  });
}

// Calls send, which makes one attempt to upload byteCount bytes, once the limit allows it. A failure lowers the limit to 1,
// and a success raises it to the number of uploads that its own rate would carry.
export async function sendWithinUploadLimit(send, byteCount, signal) {
  while (runningCount >= maxRunningCount && !signal?.aborted) await waitForUploadEnd(signal);
  const startMs = performance.now();
  runningCount++;
  try {
    const result = await send();
    maxRunningCount = Math.max(maxRunningCount, Math.floor(byteCount / Math.max(1, performance.now() - startMs) / requiredBytesPerMs));
    return result;
  } catch (error) {
    if (slowBodyStatuses.includes(error.status) && !signal?.aborted) maxRunningCount = 1;
    throw error;
  } finally {
    runningCount--;
    for (const wake of [...wakeCallbacks]) wake();
  }
}
