import js from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

export default [
  { ignores: ["generated/"] },
  js.configs.recommended,
  ...typescript.configs.recommended,
  {
    languageOptions: { globals: { ...globals.browser, ...globals.node, Proofcast: "readonly" } },
    rules: { eqeqeq: "error" },
  },
  { files: ["test/known_bugs/*.js"], rules: { "@typescript-eslint/no-require-imports": "off" } },
];
