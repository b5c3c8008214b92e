// Starts viewers in workers. A released worker serves the next start, which then needs nothing from
// the page's server, so an option can be changed while that server is down.

import initializeModule from "../generated/client.js";
import type { ViewerOptions, ViewerStatus } from "../package/proofcast.js";
import type { PageMessage, WorkerMessage } from "./messages.js";

// Also lets the WebSocket deliver the viewer's leave.
const IDLE_TIMEOUT_MS = 1000;

/** Each with the timer that terminates it. */
const idleWorkers = new Map<Worker, ReturnType<typeof setTimeout>>();

/** Resolves to the worker and the first status of its viewer. */
export async function startWorker(options: ViewerOptions): Promise<[Worker, ViewerStatus]> {
  const [worker = new Worker(new URL("./proofcast-worker.js", import.meta.url), { type: "module" })] = idleWorkers.keys();
  clearTimeout(idleWorkers.get(worker));
  const hasModule = idleWorkers.delete(worker);
  try {
    const firstStatus = new Promise<ViewerStatus>((resolve, reject) => {
      worker.onerror = () => reject(new Error("cannot load proofcast-worker.js from this page's origin"));
      worker.onmessage = ({ data }: MessageEvent<WorkerMessage>) => {
        if (data.kind === "started") resolve(data.status);
        if (data.kind === "failure") reject(new Error(data.message));
      };
    });
    const postStart = (module?: WebAssembly.Module) => worker.postMessage({ kind: "start", module, options } satisfies PageMessage);
    const loadModule = async () => {
      const module = await compileModule(new URL("./proofcast.wasm", import.meta.url));
      postStart(module);
      // The page has an instance too, for the player's remuxer.
      await initializeModule({ module_or_path: module });
    };
    const [status] = await Promise.all([firstStatus, hasModule ? postStart() : loadModule()]);
    return [worker, status];
  } catch (error) {
    worker.terminate();
    throw error;
  }
}

/** Makes the worker's viewer leave. */
export function releaseWorker(worker: Worker): void {
  worker.onmessage = null;
  worker.postMessage({ kind: "leave" } satisfies PageMessage);
  const timer = setTimeout(() => idleWorkers.delete(worker) && worker.terminate(), IDLE_TIMEOUT_MS);
  idleWorkers.set(worker, timer);
}

export async function compileModule(url: URL): Promise<WebAssembly.Module> {
  const response = await fetch(url).catch((cause: unknown) => {
    throw new Error(`cannot load ${url.pathname.split("/").at(-1)}; this page's origin is unreachable, or is not in connect-src`, { cause });
  });
  return WebAssembly.compileStreaming(response);
}
