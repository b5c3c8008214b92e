// Serves the viewer's stream to hls.js from memory, as the low-latency HLS of `proofcast watch`.

import initializeModule, { HlsPackager } from "../generated/hls.js";
import type { HlsLoader, HlsSource, ViewerOptions } from "../package/proofcast.js";
import type { MediaMessage } from "./messages.js";
import { BrowserViewer, type StartedWorker, startViewer } from "./viewer.js";
import { compileModule, releaseWorker } from "./worker-pool.js";

// The reserved domain never resolves, so a player without the loader sends nothing anywhere.
const ORIGIN = "https://proofcast.invalid";
const MULTIVARIANT_PATH = "/live.m3u8";

/** What the loader uses of the types of hls.js. */
interface Loader {
  context: LoaderContext | null;
  stats: { aborted: boolean; loaded: number; total: number; loading: { start: number; first: number; end: number } };
  load(context: LoaderContext, configuration: unknown, callbacks: LoaderCallbacks): void;
  abort(): void;
  destroy(): void;
}

interface LoaderContext {
  url: string;
  responseType: string;
}

interface LoaderCallbacks {
  onSuccess(response: { url: string; data: string | ArrayBuffer; code: number }, stats: unknown, context: LoaderContext, details: null): void;
  onError(error: { code: number; text: string }, context: LoaderContext, details: null, stats: unknown): void;
  onAbort?(stats: unknown, context: LoaderContext, details: null): void;
}

export async function createHlsSource(options: ViewerOptions): Promise<HlsSource> {
  const moduleLoad = compileModule(new URL("./proofcast-hls.wasm", import.meta.url));
  const [viewer, module] = await Promise.allSettled([startViewer(options), moduleLoad]);
  if (viewer.status === "rejected") throw viewer.reason;
  try {
    // Chromium refuses to instantiate a module of this size synchronously in a page.
    await initializeModule({ module_or_path: module.status === "fulfilled" ? module.value : Promise.reject(module.reason) });
  } catch (error) {
    releaseWorker(viewer.value.worker);
    throw error;
  }
  return new BrowserHlsSource(viewer.value);
}

class BrowserHlsSource extends BrowserViewer implements HlsSource {
  readonly url = ORIGIN + MULTIVARIANT_PATH;
  /** `null` after `destroy`. */
  #packager: HlsPackager | null = new HlsPackager();
  #isFinished = false;
  /** Each tries again to answer a pending request. */
  #waiters: (() => void)[] = [];

  constructor(startedWorker: StartedWorker) {
    super(startedWorker);
    this.setOutput({ skipsBuffer: false });
  }

  createLoader<Base extends HlsLoader>(BaseLoader: Base): Base {
    const readResource = (url: URL, signal: AbortSignal) => this.#readResource(url, signal);
    const LoaderClass = BaseLoader as unknown as new (configuration: unknown) => Loader;
    return class extends LoaderClass {
      #abortController = new AbortController();
      #onAbort: (() => void) | null = null;

      override load(context: LoaderContext, configuration: unknown, callbacks: LoaderCallbacks): void {
        if (!context.url.startsWith(`${ORIGIN}/`)) return super.load(context, configuration, callbacks);
        const [{ stats }, { signal }] = [this, this.#abortController];
        this.context = context;
        this.#onAbort = () => callbacks.onAbort?.(Object.assign(stats, { aborted: true }), context, null);
        stats.loading.start = performance.now();
        void readResource(new URL(context.url), signal).then((result) => {
          if (signal.aborted) return;
          this.#onAbort = null;
          if (typeof result === "number") return callbacks.onError({ code: result, text: "" }, context, null, stats);
          stats.loading.first = stats.loading.end = performance.now();
          stats.loaded = stats.total = result.length;
          const data = context.responseType === "arraybuffer" ? (result.buffer as ArrayBuffer) : new TextDecoder().decode(result);
          callbacks.onSuccess({ url: context.url, data, code: 200 }, stats, context, null);
        });
      }

      override abort(): void {
        this.#abortController.abort();
        const onAbort = this.#onAbort;
        this.#onAbort = null;
        onAbort?.();
        super.abort();
      }

      override destroy(): void {
        this.#onAbort = null;
        this.#abortController.abort();
        super.destroy();
      }
    } as unknown as Base;
  }

  protected handleMedia({ packets, boundary }: MediaMessage): void {
    this.#packager?.push(packets, boundary, Date.now());
    this.#wakeWaiters();
  }

  protected setMatchEnded(hasMatchEnded: boolean): void {
    if (!hasMatchEnded || this.#isFinished) return;
    this.#isFinished = true;
    this.#packager?.finish(Date.now());
    this.#wakeWaiters();
  }

  protected releaseOutput(): void {
    this.#packager?.free();
    this.#packager = null;
    this.#wakeWaiters();
  }

  /** Resolves to the body, or to an HTTP status. It waits without a timeout, because the viewer retries through every outage. */
  async #readResource({ pathname, search }: URL, signal: AbortSignal): Promise<Uint8Array | number> {
    if (pathname === MULTIVARIANT_PATH && this.#packager && this.#isFinished && this.status.state !== "ended") {
      this.#packager.free();
      [this.#packager, this.#isFinished] = [new HlsPackager(), false];
      this.setOutput({ skipsBuffer: false });
    }
    while (this.#packager && !signal.aborted) {
      try {
        const body = this.#packager.createResponse(pathname, search.slice(1));
        if (body) {
          // A playlist can wait for the load of a part.
          this.#wakeWaiters();
          return body;
        }
      } catch (error) {
        if (typeof error === "number") return error;
        throw error;
      }
      await new Promise<void>((resolve) => this.#waiters.push(resolve));
    }
    return 410;
  }

  #wakeWaiters(): void {
    for (const wake of this.#waiters.splice(0)) wake();
  }
}
