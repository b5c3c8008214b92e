// Whether the viewer shares, for all tabs of the site.

const STORAGE_KEY = "proofcast.usePeers";
const PROBE_KEY = "proofcast.probe";

/** Without a working storage a choice of "off" would be lost at a reload, so sharing then starts off. */
export function loadSharingSetting(): boolean {
  try {
    localStorage.setItem(PROBE_KEY, `${STORAGE_KEY}false`);
    localStorage.removeItem(PROBE_KEY);
    return localStorage.getItem(STORAGE_KEY) !== "false";
  } catch {
    return false;
  }
}

export function saveSharingSetting(isEnabled: boolean): void {
  try {
    localStorage.setItem(STORAGE_KEY, String(isEnabled));
  } catch {
    // The choice then holds for this page only.
  }
}

/** Calls `onChange` with each choice in another tab. Clearing the site's data is no choice. */
export function watchSharingSetting(onChange: (isEnabled: boolean) => void): void {
  window.addEventListener("storage", ({ key, newValue }) => {
    if (key === STORAGE_KEY && newValue !== null) onChange(newValue !== "false");
  });
  // A page in the back/forward cache gets no storage event.
  window.addEventListener("pageshow", ({ persisted }) => {
    if (persisted && !loadSharingSetting()) onChange(false);
  });
}
