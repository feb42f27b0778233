import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { files: ["static/**"], languageOptions: { globals: globals.browser } },
  { files: ["tests/**"], languageOptions: { globals: globals.node } },
  {
    files: ["tests/**"],
    rules: {
      "no-restricted-syntax": [
        "error",
        {
          selector: "Property[key.name='todo'], MemberExpression[property.name='todo']",
          message: "A todo test cannot fail. Use testKnownIssue from known_issues.js.",
        },
      ],
    },
  },
];
