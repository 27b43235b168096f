"""Camera images: decoding, ONNX feature extractors and their export."""
