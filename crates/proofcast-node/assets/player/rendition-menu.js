// Shows the rendition and why it is not the highest, with a menu that limits it. Both are hidden without a ladder.

import { setText } from "./dom.js";

const REASONS = {
  limit: "You have limited the quality.",
  unknown_limit: "The stream has no rendition with the name of your limit.",
  feed_stopped: "The broadcaster is not sending a higher quality now.",
  switch_pending: "The quality is about to change.",
  downlink: "Your connection has not shown that it carries a higher quality.",
  delivery: "A higher quality arrived too late.",
};

export class RenditionMenu {
  #select = document.getElementById("max-rendition");
  #shownOptions = null;

  /** `onSelect` gets the name of the highest rendition to play, or `null` for no limit. */
  constructor(onSelect) {
    this.#select.addEventListener("change", () => onSelect(this.#select.value || null));
  }

  showStatus({ rendition, renditions, rendition_reason, max_rendition }) {
    document.getElementById("quality").hidden = renditions.length < 2;
    const kbps = renditions.find(({ name }) => name === rendition)?.bitrate_kbps;
    setText("rendition", (rendition ?? "–") + (kbps ? ` · ${(kbps / 1000).toFixed(1)} Mb/s` : ""));
    setText("rendition-reason", REASONS[rendition_reason] ?? "");

    const names = renditions.map(({ name }) => name).reverse();
    const options = JSON.stringify([names, max_rendition]);
    // Replacing the options would close an open menu.
    if (options === this.#shownOptions) return;
    this.#shownOptions = options;
    const limits = new Set([...names, max_rendition ?? []].flat());
    this.#select.replaceChildren(new Option("Automatic", ""), ...Array.from(limits, (name) => new Option(`At most ${name}`, name)));
    this.#select.value = max_rendition ?? "";
  }
}
