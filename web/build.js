// Bundles the package into the directory that the first argument names. scripts/build-web.sh runs it.

import { copyFile, cp, readFile, rm, writeFile } from "node:fs/promises";

import { build } from "esbuild";

const PAGE_DIRECTORY = "../crates/proofcast-node/assets/player";
const outputDirectory = process.argv[2];

function bundleEntry(entry, fileName, options = {}) {
  return build({
    entryPoints: [`src/${entry}.ts`],
    outfile: `${outputDirectory}/${fileName}`,
    bundle: true,
    minify: true,
    format: "esm",
    // Televisions of 2023.
    target: "chrome94",
    ...options,
  });
}

async function convertFile(sourcePath, fileName, convertText) {
  await writeFile(`${outputDirectory}/${fileName}`, convertText(await readFile(sourcePath, "utf8")));
}

await rm(outputDirectory, { recursive: true, force: true });
await cp("package", outputDirectory, { recursive: true });
const [, version] = /^version = "(.*)"/m.exec(await readFile("../Cargo.toml", "utf8"));
await Promise.all([
  bundleEntry("index", "proofcast.mjs"),
  bundleEntry("index", "proofcast.js", {
    format: "iife",
    globalName: "Proofcast",
    banner: { js: "var proofcastScriptUrl = document.currentScript.src;" },
    define: { "import.meta.url": "proofcastScriptUrl" },
  }),
  bundleEntry("worker", "proofcast-worker.js"),
  bundleEntry("page", "main.js"),
  copyFile("generated/client_bg.wasm", `${outputDirectory}/proofcast.wasm`),
  copyFile("generated/hls_bg.wasm", `${outputDirectory}/proofcast-hls.wasm`),
  copyFile(`${PAGE_DIRECTORY}/player.css`, `${outputDirectory}/player.css`),
  copyFile("../LICENSE", `${outputDirectory}/LICENSE`),
  copyFile("../docs/browser.md", `${outputDirectory}/README.md`),
  copyFile(`${PAGE_DIRECTORY}/index.html`, `${outputDirectory}/index.html`),
  convertFile("package/package.json", "package.json", (text) => JSON.stringify({ ...JSON.parse(text), version }, null, 2)),
]);
