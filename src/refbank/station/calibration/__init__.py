"""What the calibration parts define: the threshold, and the model of a whole part."""
