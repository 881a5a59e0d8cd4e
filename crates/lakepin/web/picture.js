// A picture to search by: pasted, dropped or chosen.

import { find } from "./dom.js";

/** The page's address holds the picture. A larger one is scaled down, as an encoder would do anyway. */
const WHOLE_BYTES = 200_000;
const SCALED_PIXELS = 768;

const [box, chooser] = [find("[name=prompt]"), find("#picture")];

/** Calls `search` with each picture's `data:` address, or `fail` if it cannot be read. */
export function onPicture(search, fail) {
  const take = (event, files) => {
    if (files.length === 0) return;
    event.preventDefault();
    addressOf(files[0]).then(search, fail);
  };
  box.onpaste = (event) => take(event, event.clipboardData.files);
  box.ondrop = (event) => take(event, event.dataTransfer.files);
  box.ondragover = (event) => event.dataTransfer.types.includes("Files") && event.preventDefault();
  chooser.onchange = (event) => (take(event, chooser.files), (chooser.value = ""));
  find("#choose-picture").onclick = () => chooser.click();
}

async function addressOf(file) {
  const picture = await createImageBitmap(file).catch(() => {
    throw new Error(`This browser cannot read ${file.name} as a picture.`);
  });
  const small = file.size <= WHOLE_BYTES ? file : await scaled(picture);
  const reader = new FileReader();
  return new Promise((resolve, reject) => {
    reader.onload = () => resolve(reader.result);
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(small);
  });
}

function scaled(picture) {
  const scale = Math.min(1, SCALED_PIXELS / Math.max(picture.width, picture.height));
  const size = [picture.width, picture.height].map((pixels) => Math.ceil(pixels * scale));
  const canvas = new OffscreenCanvas(...size);
  const context = Object.assign(canvas.getContext("2d"), { imageSmoothingQuality: "high" });
  // JPEG has no transparency, and would show it as black.
  context.fillStyle = "white";
  context.fillRect(0, 0, ...size);
  context.drawImage(picture, 0, 0, ...size);
  return canvas.convertToBlob({ type: "image/jpeg", quality: 0.9 });
}
