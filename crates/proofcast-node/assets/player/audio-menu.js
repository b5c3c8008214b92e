// The choice among the stream's audio tracks. It is hidden while there is only one.

export class AudioMenu {
  #select = document.getElementById("audio-track");
  #tracks = [];

  /** `onSelect` gets the track's `language` and `isDescription`. */
  constructor(onSelect) {
    this.#select.addEventListener("change", () => {
      const { language, isDescription } = this.#tracks[this.#select.selectedIndex];
      onSelect({ language, isDescription });
    });
  }

  showPlayback({ audioTracks }) {
    const tracksByLabel = new Map();
    for (const track of audioTracks) {
      const label = createLabel(track);
      if (track.isSelected || !tracksByLabel.has(label)) tracksByLabel.set(label, track);
    }
    const tracks = [...tracksByLabel.values()];
    // Replacing the options would close an open menu.
    if (JSON.stringify(tracks) === JSON.stringify(this.#tracks)) return;
    this.#tracks = tracks;
    this.#select.replaceChildren(...Array.from(tracksByLabel, ([label, { isSelected }]) => new Option(label, label, isSelected, isSelected)));
    this.#select.hidden = tracks.length < 2;
  }
}

const languageNames = Intl.DisplayNames && new Intl.DisplayNames("en", { type: "language" });

function createLabel({ language, isDescription }) {
  const name = language ? (languageNames?.of(language) ?? language) : "Main audio";
  return isDescription ? `${name} with audio description` : name;
}
